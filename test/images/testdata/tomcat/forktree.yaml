name: tomcat
clone: true
image: $REGISTRY/tomcat:10
quota: 8
deadline: 10s
memory_limit_mb: 512
sample: {path: /session.jsp}
warmup_requests: 100
