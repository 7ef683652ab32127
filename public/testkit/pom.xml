<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-testkit</artifactId>
  <description>A seeded simulator of a failing cluster, and a JUnit extension that runs a program in it.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-engine</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId></dependency>
    <!-- Only the simulator of whole nodes needs it, so a user's tests are spared Netty and Ratis. -->
    <dependency><groupId>dev.idem</groupId><artifactId>idem-node</artifactId><optional>true</optional></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><version>6.1.3</version><scope>provided</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-oasis</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-math3</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-rng-simple</artifactId><version>1.7</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-rng-sampling</artifactId><version>1.7</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-statistics-distribution</artifactId><version>1.2</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-statistics-descriptive</artifactId><version>1.2</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-csv</artifactId><version>1.14.1</version><scope>test</scope></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId><version>33.8.0-jre</version><scope>test</scope></dependency>
    <dependency><groupId>it.unimi.dsi</groupId><artifactId>fastutil-core</artifactId><version>8.5.18</version><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.17</version><scope>test</scope></dependency>
    <dependency><groupId>org.jetbrains.kotlin</groupId><artifactId>kotlin-stdlib</artifactId><version>2.1.0</version><scope>test</scope></dependency>
    <dependency><groupId>com.google.code.gson</groupId><artifactId>gson</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.json</groupId><artifactId>json</artifactId><version>20250517</version><scope>test</scope></dependency>
    <dependency><groupId>org.ejml</groupId><artifactId>ejml-simple</artifactId><version>0.46.1</version><scope>test</scope></dependency>
  </dependencies>
</project>
