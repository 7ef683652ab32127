<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-audit</artifactId>
  <description>Records what clients see while nodes fail, and checks the record against each promise.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-node</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
