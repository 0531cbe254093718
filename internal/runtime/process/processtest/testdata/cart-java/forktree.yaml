name: cart
runtime: process
build: |
  mkdir -p lib && cp /usr/share/java/tomcat10-embed-core.jar /usr/share/java/jakarta-annotation-api.jar lib
  javac -cp 'lib/*' Cart.java
command: [java, -XX:+UseSerialGC, -Xmx128m, -cp, ".:lib/*", Cart]
port: 8080
ready: /add
sample: {path: /add}
clone: true
warmup_requests: 5
affinity: cookie
env: {TZ: UTC}
