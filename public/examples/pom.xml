<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-examples</artifactId>
  <description>Programs that use only the API.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-api</artifactId></dependency>
  </dependencies>
</project>
