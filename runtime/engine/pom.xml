<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-engine</artifactId>
  <description>Shards, links, futures and recovery, as state machines that are handed network, disk and clock.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-verifier</artifactId></dependency>
    <dependency><groupId>org.pcollections</groupId><artifactId>pcollections</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-math3</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
