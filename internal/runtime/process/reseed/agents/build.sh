#!/bin/sh
# Remakes the folder built. It needs a JDK from 17 to 25, and gcc for amd64 and arm64
# (on Debian: default-jdk-headless, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross).
set -eu
cd "$(dirname "$0")"

sources="preload.c clone.c crac.c devices.c objects.c php.c rand.c rubyopt.c sleeps.c usage.c"
for target in amd64:x86_64 arm64:aarch64; do
	atomics=
	[ "${target%:*}" = amd64 ] || atomics=-mno-outline-atomics # the others are in a library
	"${target#*:}-linux-gnu-gcc" -Os -Wall -Werror -shared -fPIC -nostdlib -s -fno-stack-protector -U_FORTIFY_SOURCE $atomics \
		-Wl,--build-id=none,--hash-style=both,-z,noexecstack,-z,noseparate-code -o "built/preload-${target%:*}.so" $sources
done

classes=$(mktemp -d)
trap 'rm -r "$classes"' EXIT
javac --release 8 -Xlint:-options -d "$classes" java/forktree/*.java java/forktree/crac/*.java
echo 'Premain-Class: forktree.Agent' >"$classes/manifest"
jar --create --file built/java.jar --manifest "$classes/manifest" --date 2000-01-01T00:00:00Z -C "$classes" forktree

chmod 644 built/*
sha256sum build.sh agent.h $sources java/forktree/*.java java/forktree/crac/*.java built/*.so built/*.jar >built/SHA256SUMS
