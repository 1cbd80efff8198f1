<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>tailwatch-log</artifactId>
  <description>The position log: saving, sealing and reading</description>

  <dependencies>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-paths</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-transport</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
