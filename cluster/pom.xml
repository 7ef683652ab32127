<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>idem-cluster</artifactId>
  <description>Node processes: sockets, disks and the control group.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-engine</artifactId></dependency>
  </dependencies>
</project>
