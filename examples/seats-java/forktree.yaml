# The build needs Debian's default-jdk-headless and libjetty9-java, and every node default-jre-headless.
name: seats-java
clone: true
runtime: process
build: |
  mkdir -p lib
  for jar in jetty9-server jetty9-http jetty9-io jetty9-util servlet-api; do cp /usr/share/java/$jar.jar lib; done
  javac -cp 'lib/*' Seats.java
command: [java, -XX:+UseSerialGC, -Xmx512m, -cp, ".:lib/*", Seats]
port: 8080
ready: /healthz
concurrency: 4

env:
  SEATS: 500000

sample:
  method: POST
  path: /orders/42
