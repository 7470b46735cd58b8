<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tickgraph</groupId>
    <artifactId>tickgraph-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>tickgraph-benchmarks</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.tickgraph</groupId>
      <artifactId>tickgraph-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
