<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>tailwatch-consensus</artifactId>
  <description>Raft behind one interface, with repair and placement</description>

  <dependencies>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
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

  <build>
    <plugins>
      <!-- Other modules' tests use its fakes. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>test-jar</goal></goals>
            <configuration>
              <skip>false</skip>
              <excludes><exclude>junit-platform.properties</exclude></excludes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
