#!/bin/sh
# image.sh PROGRAM FOLDER [PACKAGE...] adds a container image to what build.sh has made.
set -eu
program=$(realpath "$1")
out=$(realpath "$2")
shift 2
cd "$(dirname "$0")"

version=$("$program" version | sed 's/^forktree \([^,]*\),.*/\1/')
file=forktree_${version}_linux_$(go env GOARCH)_image.tar
go run ./image "$program" "forktree:$(echo "$version" | tr + _)" "$out/$file" "$@" # a tag cannot have a plus
cd "$out"
sha256sum "$file" >>SHA256SUMS
