<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tickgraph</groupId>
    <artifactId>tickgraph-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>tickgraph-reference</artifactId>

  <properties>
    <dependencies.allowed>${modules.through.scenario}</dependencies.allowed>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tickgraph</groupId>
      <artifactId>tickgraph-scenario</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
