name: nginx
clone: true
image: $REGISTRY/nginx:1
quota: 8
deadline: 10s
sample: {path: /session.php}
