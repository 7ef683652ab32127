<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-corpus</artifactId>
  <description>Small programs that the check must accept, neutralise or refuse, for other modules' tests.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-api</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- These programs make mistakes on purpose, so the strict profile's analysis is left out. -->
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.self="override"/>
          <annotationProcessorPaths combine.self="override"/>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
