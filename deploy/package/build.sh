#!/bin/sh
# build.sh PROGRAM FOLDER packs a built forktree into an archive and a Debian package, with their checksums.
set -eu
umask 022
program=$(realpath "$1")
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/../.."

VERSION=$("$program" version | sed 's/^forktree \([^,]*\),.*/\1/')
ARCH=$(go env GOARCH)
LIBC=$(objdump -T "$program" | grep -o 'GLIBC_[0-9.]*' | cut -d_ -f2 | sort -V | tail -n 1)
export VERSION ARCH LIBC
name=forktree_${VERSION}_linux_$ARCH

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir "$stage/$name"
cp -R --no-preserve=mode README.md CHANGELOG.md LICENSE docs deploy "$stage/$name"
install "$program" "$stage/$name/forktree"
mv "$stage/$name/deploy/package" "$stage"
sed 's|/usr/local/bin/|/usr/bin/|' deploy/forktree.service >"$stage/forktree.service"

tar -C "$stage" --owner=0 --group=0 --sort=name -czf "$out/$name.tar.gz" "$name"
cd "$stage/$name"
go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2 package --config ../package/nfpm.yaml --target "$out/$name.deb"
cd "$out"
sha256sum "$name.tar.gz" "$name.deb" >SHA256SUMS
