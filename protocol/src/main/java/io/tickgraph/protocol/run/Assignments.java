package io.tickgraph.protocol.run;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The members and roles of every shard, and their publication to the workers. */
final class Assignments {
    final List<Shard> shards;

    private final RunLedger ledger;
    private final TickWindow window;
    private final WorkerLinks links;
    private Order.@Nullable Placement published;
    private int version;
    private boolean isChanged = true;
    private boolean isSuspended;

    /** One shard. Only {@link Assignments} changes its fields. */
    static final class Shard {
        final int index;
        final List<Member> members = new ArrayList<>();

        /** The member from which the others replicate. */
        @Nullable
        Member source;

        boolean isFullyReplicated;
        boolean defersTopology;
        Optional<BlobRef> snapshot = Optional.empty();

        Shard(int index) {
            this.index = index;
        }

        @Nullable
        Member findPrimary() {
            return source != null && source.role == Role.PRIMARY ? source : null;
        }

        @Nullable
        Member findMember(Predicate<Member> condition) {
            for (Member member : members) {
                if (condition.test(member)) {
                    return member;
                }
            }
            return null;
        }

        @Nullable
        Member findMemberOn(WorkerLink link) {
            return findMember(member -> member.link.equals(link));
        }

        /** Returns the number of distinct machines among the members that satisfy {@code condition}. */
        int countMachines(Predicate<Member> condition) {
            var machines = new ArrayList<String>(members.size());
            for (Member member : members) {
                if (condition.test(member) && !machines.contains(member.link.getMachine())) {
                    machines.add(member.link.getMachine());
                }
            }
            return machines.size();
        }
    }

    Assignments(RunLedger ledger, TickWindow window, WorkerLinks links) {
        this.ledger = ledger;
        this.window = window;
        this.links = links;
        shards = IntStream.range(0, ledger.spec.getShardCount())
                .mapToObj(Shard::new)
                .toList();
    }

    /** Returns the version of the last published placement. */
    int getVersion() {
        return version;
    }

    /** Returns the shard's member on {@code link}, which is added if there is none. */
    Member ensureMember(Shard shard, WorkerLink link) {
        Member member = shard.findMemberOn(link);
        if (member == null) {
            member = new Member(shard.index, link, version + 1);
            shard.members.add(member);
            link.members.add(member);
            isChanged = true;
        }
        return member;
    }

    void removeMember(Member member) {
        shards.get(member.shard).members.remove(member);
        member.link.members.remove(member);
        isChanged = true;
    }

    /** Sets a role, and ends any succession of the member. The caller demotes the previous primary. */
    void setRole(Member member, Role role) {
        isChanged |= member.role != role;
        member.role = role;
        member.isSuccessor = false;
        member.roleSinceNanos = ledger.getNanos();
        if (role == Role.PRIMARY) {
            setSource(member);
        }
    }

    void setSuccessor(Member member) {
        setRole(member, Role.STANDBY);
        member.isSuccessor = true;
    }

    void setSource(Member member) {
        isChanged |= !member.equals(shards.get(member.shard).source);
        shards.get(member.shard).source = member;
    }

    void setFullyReplicated(Shard shard, boolean isFullyReplicated) {
        isChanged |= isFullyReplicated && !shard.isFullyReplicated;
        shard.isFullyReplicated = isFullyReplicated;
    }

    void setDefersTopology(Shard shard, boolean defersTopology) {
        isChanged |= shard.defersTopology != defersTopology;
        shard.defersTopology = defersTopology;
    }

    void setSnapshot(Shard shard, Optional<BlobRef> snapshot) {
        isChanged |= snapshot.isPresent() && !shard.snapshot.equals(snapshot);
        shard.snapshot = snapshot;
    }

    /** While suspended, the roles stay planned but workers are told to keep no executor. */
    void setSuspended(boolean value) {
        isChanged |= isSuspended != value;
        isSuspended = value;
    }

    /** Sends a changed placement to all workers, or repeats it to those that lack it. Returns whether it changed. */
    boolean publishPlacement() {
        List<NodeIdentity> workers =
                links.getAll().stream().map(link -> link.view.identity()).toList();
        Order.Placement placement = published;
        boolean isNew = isChanged || placement == null || !placement.workers().equals(workers);
        if (isNew || placement == null) {
            placement = createPlacement(workers);
            published = placement;
            isChanged = false;
        }
        for (WorkerLink link : links.getAll()) {
            boolean isOverdue = link.getPlacementVersion() < version
                    && link.lastHeardNanos - link.lastPlacementNanos >= WorkerLinks.RESEND_INTERVAL_NANOS;
            if (link.status != null && ((isNew && link.isAvailable) || isOverdue)) {
                link.lastPlacementNanos = ledger.getNanos();
                links.sendOrder(link, placement);
            }
        }
        return isNew;
    }

    List<Activity.ShardLayout> createLayout() {
        return shards.stream()
                .map(shard -> {
                    Member primary = shard.findPrimary();
                    List<String> replicas = shard.members.stream()
                            .filter(member -> member.link.isAvailable
                                    && (member.link.getLastTick(shard.index) >= 0
                                            || window.getCommitted().tick() < 0))
                            .map(member -> member.link.name)
                            .toList();
                    return new Activity.ShardLayout(
                            primary == null ? "" : primary.link.name,
                            replicas,
                            primary == null ? -1 : primary.getCheckpointTick());
                })
                .toList();
    }

    private Order.Placement createPlacement(List<NodeIdentity> workers) {
        var indexes = new HashMap<String, Integer>();
        workers.forEach(worker -> indexes.put(worker.name(), indexes.size()));
        Frontier committed = window.getCommitted();
        List<Order.ShardPlacement> placements = shards.stream()
                .map(shard -> new Order.ShardPlacement(
                        shard.members.stream()
                                .map(member -> new Order.Member(
                                        indexes.getOrDefault(member.link.name, -1),
                                        isSuspended ? Role.STORAGE : member.role))
                                .toList(),
                        shard.source == null ? -1 : indexes.getOrDefault(shard.source.link.name, -1),
                        committed.getPosition(shard.index),
                        shard.isFullyReplicated,
                        shard.defersTopology,
                        shard.snapshot))
                .toList();
        return new Order.Placement(ledger.epoch, ++version, version, committed.tick(), workers, placements);
    }
}
