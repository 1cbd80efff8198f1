<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tailwatch-runtime</artifactId>
  <description>Clocks, loops, workers and durable files</description>

  <dependencies>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-model</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
