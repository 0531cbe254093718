# "go build -toolexec" runs each of Go's tools through this. On WebAssembly, package
# syscall gives constants for the host name and the process id. This compiles it from
# a copy that reads them from a variable, which sdk/internal/goruntime sets in each life.
# An overlay would do the same, but Go refuses one for a toolchain in its module cache.
set -e
if [ "$TOOLEXEC_IMPORTPATH" = syscall ]; then
	for argument; do
		shift
		case $argument in */syscall_wasip1.go)
			copy=${0%/*}/syscall_wasip1.go
			{
				echo '//line syscall/syscall_wasip1.go:1'
				sed -e 's/return "wasip1", nil$/return askProcess().host, nil/' \
					-e '/^func Getpid/,/^}/s/return 3$/return askProcess().id/' "$argument"
				echo 'type process struct { host string; id int; asked bool }'
				echo 'var thisProcess process'
				echo 'func askProcess() process {'
				echo '	if thisProcess.asked = true; thisProcess.id == 0 { return process{host: "snapshot", id: 3} }'
				echo '	return thisProcess'
				echo '}'
			} >"$copy"
			argument=$copy
		esac
		set -- "$@" "$argument"
	done
fi
exec "$@"
