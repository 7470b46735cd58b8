<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tickgraph</groupId>
    <artifactId>tickgraph-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>tickgraph-protocol</artifactId>

  <properties>
    <!-- The check is transitive, so it also covers the modules before this one. -->
    <dependencies.banned>io.tickgraph,${libraries.network}</dependencies.banned>
    <dependencies.allowed>${modules.through.storage}</dependencies.allowed>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tickgraph</groupId>
      <artifactId>tickgraph-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
