<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-node</artifactId>
  <description>The node process, local clusters, and the internal client.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-control</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-s3</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
