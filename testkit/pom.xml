<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>idem-testkit</artifactId>
  <description>A seeded simulator of a failing cluster, and a JUnit extension that runs a program in it.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-engine</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId></dependency>
    <!-- Only the simulator of whole nodes needs it, so a user's tests are spared Netty and Ratis. -->
    <dependency><groupId>dev.idem</groupId><artifactId>idem-cluster</artifactId><optional>true</optional></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><version>6.1.3</version><scope>provided</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
