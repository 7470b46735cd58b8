package io.tickgraph.graph.partition;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** The cluster of each node, numbered densely from 0. */
record Clustering(int[] clusters, int clusterCount) {
    /** Renumbers {@code labels}, which are below {@code labels.length}, in place and in order of first occurrence. */
    static Clustering compactLabels(int[] labels) {
        int[] newLabels = new int[labels.length];
        Arrays.fill(newLabels, -1);
        int labelCount = 0;
        for (int node = 0; node < labels.length; node++) {
            if (newLabels[labels[node]] < 0) {
                newLabels[labels[node]] = labelCount++;
            }
            labels[node] = newLabels[labels[node]];
        }
        return new Clustering(labels, labelCount);
    }

    /** Returns the clustering in which each node of a cluster that satisfies {@code isSplit} is a cluster by itself. */
    Clustering splitClusters(IntPredicate isSplit) {
        int[] lastNodes = new int[clusterCount];
        for (int node = 0; node < clusters.length; node++) {
            lastNodes[clusters[node]] = node;
        }
        int[] labels = new int[clusters.length];
        Arrays.setAll(labels, node -> isSplit.test(clusters[node]) ? node : lastNodes[clusters[node]]);
        return compactLabels(labels);
    }

    /** Returns for each node the label of its cluster. */
    int[] projectLabels(int[] labelByCluster) {
        int[] labels = new int[clusters.length];
        Arrays.parallelSetAll(labels, node -> labelByCluster[clusters[node]]);
        return labels;
    }

    /** Returns for each cluster the label that all its nodes have. */
    int[] contractLabels(int[] labelByNode) {
        int[] labels = new int[clusterCount];
        for (int node = 0; node < clusters.length; node++) {
            labels[clusters[node]] = labelByNode[node];
        }
        return labels;
    }
}
