<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-client</artifactId>
  <description>Submits runs to a cluster, and follows them, from any Java program.</description>

  <properties>
    <!-- Only the process that the client starts needs Java 25. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency><groupId>com.google.code.gson</groupId><artifactId>gson</artifactId></dependency>
  </dependencies>
</project>
