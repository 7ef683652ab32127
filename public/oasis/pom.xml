<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-oasis</artifactId>
  <description>Runs the models of Oasis LMF. An ordinary program, which uses only the API.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-api</artifactId></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-numbers-gamma</artifactId><version>1.2</version></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
