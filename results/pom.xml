<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tickgraph</groupId>
    <artifactId>tickgraph-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>tickgraph-results</artifactId>

  <properties>
    <dependencies.allowed>${modules.through.engine}</dependencies.allowed>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tickgraph</groupId>
      <artifactId>tickgraph-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tickgraph</groupId>
      <artifactId>tickgraph-reference</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Despite its name, it needs no Hadoop for the classes that ParquetEncoder uses. -->
    <dependency>
      <groupId>org.apache.parquet</groupId>
      <artifactId>parquet-hadoop</artifactId>
      <version>1.18.2</version>
      <exclusions>
        <exclusion>
          <groupId>org.xerial.snappy</groupId>
          <artifactId>snappy-java</artifactId>
        </exclusion>
        <exclusion>
          <groupId>com.github.luben</groupId>
          <artifactId>zstd-jni</artifactId>
        </exclusion>
        <exclusion>
          <groupId>commons-pool</groupId>
          <artifactId>commons-pool</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.airlift</groupId>
      <artifactId>aircompressor</artifactId>
      <version>2.0.3</version>
    </dependency>
    <dependency>
      <groupId>commons-codec</groupId>
      <artifactId>commons-codec</artifactId>
      <version>1.23.0</version>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
      <version>2.22.0</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
    <plugins>
      <!-- Writes the build_commit of run.json. The file is empty without Git or outside a checkout. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <exec executable="sh" dir="${project.basedir}/.." failifexecutionfails="false"
                      outputproperty="commit" errorproperty="git.errors">
                  <arg value="-c"/>
                  <arg value="git --git-dir=.git describe --always --dirty --abbrev=40 --exclude='*' || true"/>
                </exec>
                <property name="commit" value=""/>
                <echo file="${project.build.outputDirectory}/io/tickgraph/results/commit.txt" message="${commit}"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
