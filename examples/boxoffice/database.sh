#!/bin/sh
# Runs a PostgreSQL of the box office's own, on a Unix socket in a private folder.
#
#   database.sh start [FOLDER]   creates it if need be, starts it, and prints its address
#   database.sh stop [FOLDER]    stops it, and keeps the orders
#   database.sh delete [FOLDER]  stops it, and deletes the folder
set -eu
here=$(cd "$(dirname "$0")" && pwd)
dir=$(realpath -m "${2:-${BOXOFFICE_DATABASE:-${TMPDIR:-/tmp}/boxoffice-$(id -u)}}")

fail() {
	echo "database.sh: $*" >&2
	exit 1
}

# Debian keeps the server's programs off the PATH.
PATH=$PATH:/usr/sbin:/sbin:$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
command -v initdb >/dev/null || fail "PostgreSQL is not installed; on Debian, run: sudo apt-get install postgresql"

# PostgreSQL refuses to run as root.
owner=$(id -un)
[ "$(id -u)" != 0 ] || owner=postgres
as_owner() {
	if [ "$(id -u)" = 0 ]; then runuser -u "$owner" -- "$@"; else "$@"; fi
}

# Only this script points a server's socket at the folder above its data.
made_here() { grep -qsxF "unix_socket_directories = '$dir'" "$dir/data/postgresql.conf"; }

if [ -e "$dir" ] && ! { [ "$(stat -c %U "$dir")" = "$owner" ] && [ -f "$dir/password" ] && made_here; }; then
	fail "$dir is not a database of $owner's that this script made; name another folder"
fi
cd /

running() { [ -d "$dir/data" ] && as_owner pg_ctl status -D "$dir/data" >/dev/null; }
stop() { ! running || as_owner pg_ctl stop -D "$dir/data" -m fast -s; }

create() {
	mkdir -m 700 "$dir"
	trap 'stop; rm -rf "$dir"' EXIT # leave nothing half made
	od -An -N16 -tx1 /dev/urandom | tr -d ' \n' >"$dir/password"
	chown -R "$owner" "$dir"
	as_owner initdb -D "$dir/data" -U boxoffice --pwfile "$dir/password" -A scram-sha-256 -E UTF8 --locale C >/dev/null
	printf "listen_addresses = ''\nunix_socket_directories = '%s'\nport = 5432\n" "$dir" >>"$dir/data/postgresql.conf"
	launch
	PGPASSWORD=$(cat "$dir/password") psql -X -q -1 -v ON_ERROR_STOP=1 -h "$dir" -p 5432 -U boxoffice -d postgres -f "$here/schema.sql"
	trap - EXIT
}

launch() {
	running || as_owner pg_ctl start -D "$dir/data" -l "$dir/log" -s </dev/null >&2 || fail "$(tail -n 5 "$dir/log")"
}

case ${1:-} in
start)
	if [ -e "$dir" ]; then launch; else create; fi
	echo "postgres://boxoffice:$(cat "$dir/password")@/postgres?host=$dir&port=5432"
	;;
stop) stop ;;
delete)
	stop
	rm -rf "$dir"
	;;
*)
	echo "usage: database.sh start|stop|delete [FOLDER]" >&2
	exit 2
	;;
esac
