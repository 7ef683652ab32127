<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-reference</artifactId>
  <description>The single-machine executor that defines the right answer.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-verifier</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-workloads</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
