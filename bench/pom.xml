<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version></parent>
  <artifactId>idem-bench</artifactId>
  <description>Timed runs on real node processes, with and without faults, checked against the promises.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-cli</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
