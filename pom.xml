<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.idem</groupId>
  <artifactId>idem-parent</artifactId>
  <version>${revision}</version>
  <packaging>pom</packaging>
  <name>Idem</name>
  <description>Active objects on many machines, with the bytes that one machine would give.</description>
  <licenses>
    <license><name>Apache-2.0</name></license>
  </licenses>

  <modules>
    <module>public/api</module>
    <module>public/examples</module>
    <module>testing/corpus</module>
    <module>tools/workloads</module>
    <module>testing/bugs</module>
    <module>runtime/codecs</module>
    <module>runtime/verifier</module>
    <module>runtime/reference</module>
    <module>runtime/engine</module>
    <module>runtime/transport</module>
    <module>runtime/storage</module>
    <module>runtime/s3</module>
    <module>runtime/control</module>
    <module>runtime/node</module>
    <module>public/oasis</module>
    <module>public/testkit</module>
    <module>public/client</module>
    <module>tools/cli</module>
    <module>bench</module>
    <module>testing/fuzzer</module>
    <module>testing/runner</module>
  </modules>

  <properties>
    <!-- Idem's version. The other poms, the jars and the tarball all take it from here. -->
    <revision>0.3.0</revision>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <project.build.outputTimestamp>2027-01-01T00:00:00Z</project.build.outputTimestamp>
    <asm.version>9.11.1</asm.version>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-api</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-examples</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-oasis</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-corpus</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-workloads</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-bugs</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-codecs</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-verifier</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-reference</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-engine</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-transport</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-storage</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-s3</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-control</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-node</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-testkit</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>dev.idem</groupId><artifactId>idem-client</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>com.google.code.gson</groupId><artifactId>gson</artifactId><version>2.13.2</version></dependency>
      <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-bom</artifactId><version>${asm.version}</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.apache.commons</groupId><artifactId>commons-math3</artifactId><version>3.6.1</version></dependency>
      <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId><version>1.18.0</version></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>org.pcollections</groupId><artifactId>pcollections</artifactId><version>5.0.0</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version><scope>provided</scope></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><version>6.1.3</version><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.2.0</version></plugin>
        <plugin><artifactId>maven-deploy-plugin</artifactId><version>3.1.4</version></plugin>
        <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.11.0</version></plugin>
        <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.6.1</version>
          <configuration>
            <argLine>-XX:-OmitStackTraceInFastThrow --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED</argLine>
            <environmentVariables>
              <AWS_EC2_METADATA_DISABLED>true</AWS_EC2_METADATA_DISABLED>
              <!-- What clients and local nodes remember stays out of the user's home. -->
              <XDG_STATE_HOME>${project.build.directory}/state</XDG_STATE_HOME>
            </environmentVariables>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
          </configuration>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>3.11.0</version>
          <configuration>
            <java>
              <palantirJavaFormat><version>2.103.0</version></palantirJavaFormat>
            </java>
          </configuration>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- Finds mistakes by static analysis. Off by default, so that the launcher's first build stays short; by how much was
         not measured, and the journal has no entry on it. scripts/test turns it on, before any change is handed in. -->
    <profile>
      <id>strict</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <compilerArgs>
                <arg>-Xlint:all,-processing,-serial,-classfile,-path</arg>
                <arg>-Werror</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <!-- Array components are off because messages and values are records around arrays, by design. -->
                <arg>-Xplugin:ErrorProne -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=idem -Xep:ArrayRecordComponent:OFF -XepExcludedPaths:.*/src/test/.*</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.53.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <!-- Adds the sources and Javadoc that an IDE shows, and poms that stand alone, with the version spelled out. Off by default,
         since only other projects need them; see journal/a-release.md. scripts/install and scripts/package turn this on. -->
    <profile>
      <id>published</id>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>flatten-maven-plugin</artifactId>
            <version>1.8.0</version>
            <configuration>
              <flattenMode>oss</flattenMode>
              <outputDirectory>${project.build.directory}</outputDirectory>
            </configuration>
            <executions><execution><phase>process-resources</phase><goals><goal>flatten</goal></goals></execution></executions>
          </plugin>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.4.0</version>
            <executions><execution><goals><goal>jar-no-fork</goal></goals></execution></executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <configuration><doclint>none</doclint><quiet>true</quiet></configuration>
            <executions><execution><goals><goal>jar</goal></goals></execution></executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
