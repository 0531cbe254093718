apiVersion: v2
name: forktree
description: Autoscaler that clones warm instances across machines
home: https://github.com/forktree/forktree
version: 0.4.0
kubeVersion: ">=1.30.0-0"
