# The Debian package. build.sh stages its files, and sets the variables.
name: forktree
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: The forktree authors
homepage: https://github.com/forktree/forktree
license: Apache-2.0
description: |-
  Autoscaler that clones warm instances across machines
  This package has the command and a node's systemd unit.
depends: ["libc6 (>= ${LIBC})", libgcc-s1, passwd, ca-certificates]
# Cloned servers need these. The compiler builds a shim for CRIU.
recommends: [criu, gcc, libc6-dev]
umask: 0o022
contents:
  - {src: forktree, dst: /usr/bin/forktree}
  - {src: ../forktree.service, dst: /usr/lib/systemd/system/forktree.service}
  - {src: deploy/sysctl.conf, dst: /usr/lib/sysctl.d/60-forktree.conf}
  - {src: deploy/node.env, dst: /etc/forktree/node.env, type: config|noreplace}
  - {src: deploy, dst: /usr/share/forktree, type: tree}
  - {src: docs, dst: /usr/share/doc/forktree, type: tree}
  - {src: LICENSE, dst: /usr/share/doc/forktree/copyright}
scripts: {postinstall: ../package/postinst, preremove: ../package/prerm}
