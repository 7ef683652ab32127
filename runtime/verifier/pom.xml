<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-verifier</artifactId>
  <description>The determinism check, the rewrites at load, and the wiring.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-api</artifactId></dependency>
    <!-- Whatever runs a program has the check, and so gets the code behind the API's tables. -->
    <dependency><groupId>dev.idem</groupId><artifactId>idem-codecs</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-tree</artifactId></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-analysis</artifactId></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-commons</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
