<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tailwatch</groupId>
    <artifactId>tailwatch</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>tailwatch-client</artifactId>
  <description>The Java client library</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <compiler.modules>java.base</compiler.modules>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.tailwatch</groupId>
      <artifactId>tailwatch-model</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- With -Djvm=PATH/bin/java the tests run on any Java from 17 on. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>-Xmx4g</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
