<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.idem</groupId><artifactId>idem-parent</artifactId><version>${revision}</version><relativePath>../..</relativePath></parent>
  <artifactId>idem-cli</artifactId>
  <description>The idem command.</description>

  <dependencies>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-node</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-testkit</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-oasis</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-workloads</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>com.google.code.gson</groupId><artifactId>gson</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-s3</artifactId></dependency>
    <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-client</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><scope>test</scope></dependency>
    <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency><groupId>org.seleniumhq.selenium</groupId><artifactId>selenium-chrome-driver</artifactId><version>4.53.0</version><scope>test</scope></dependency>
  </dependencies>

  <properties>
    <!-- Receives every jar that the launcher needs, so it can be copied to a machine without Maven. Deployment scripts know this path. -->
    <idem.lib>${project.basedir}/../../cli/target/lib</idem.lib>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration><outputDirectory>${idem.lib}</outputDirectory></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <executions>
          <execution>
            <id>options-for-the-launcher</id>
            <phase>package</phase>
            <goals><goal>copy-resources</goal></goals>
            <configuration>
              <outputDirectory>${idem.lib}</outputDirectory>
              <resources>
                <resource>
                  <directory>../../runtime/verifier/src/main/resources/idem/verifier</directory>
                  <includes><include>jvm.options</include></includes>
                </resource>
              </resources>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>software.amazon</excludeGroupIds>
              <outputDirectory>${idem.lib}</outputDirectory>
              <overWriteReleases>true</overWriteReleases>
            </configuration>
          </execution>
          <!-- With their group in their names, these thirty jars sort last, so the search for no other class goes through them. -->
          <execution>
            <id>amazons-sdk</id>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <includeGroupIds>software.amazon</includeGroupIds>
              <prependGroupId>true</prependGroupId>
              <outputDirectory>${idem.lib}</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
