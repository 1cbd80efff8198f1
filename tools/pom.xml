<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>tailwatch-tools</artifactId>
  <description>Drives real clusters: replay and bench</description>

  <dependencies>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-control</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
