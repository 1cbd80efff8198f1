<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.2.0</version>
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

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
    <plugins>
      <!-- Fills in the commit of version.properties. -->
      <plugin>
        <groupId>io.github.git-commit-id</groupId>
        <artifactId>git-commit-id-maven-plugin</artifactId>
        <version>9.2.0</version>
        <executions>
          <execution><goals><goal>revision</goal></goals></execution>
        </executions>
        <configuration>
          <useNativeGit>true</useNativeGit>
          <failOnNoGitDirectory>false</failOnNoGitDirectory>
          <failOnUnableToExtractRepoInfo>false</failOnUnableToExtractRepoInfo>
          <includeOnlyProperties><property>git.commit.id.describe</property></includeOnlyProperties>
          <gitDescribe><match>no-tag</match><dirty>-dirty</dirty></gitDescribe>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
