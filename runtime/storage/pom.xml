<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-storage</artifactId>
  <description>Replicated blobs.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-transport</artifactId></dependency>
    <dependency><groupId>org.pcollections</groupId><artifactId>pcollections</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
