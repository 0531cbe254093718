# "go build -toolexec" runs each of Go's tools through this. It compiles a few files of the
# standard library from edited copies, so that each life has what each process has elsewhere.
# sdk/internal/goruntime sets the variables that they add. An overlay would do the same, but
# Go refuses one for a toolchain in its module cache.
set -e

# change is sed, but fails the build if an expression finds nothing. Half an edit could lose data unseen.
change() {
	for expression; do
		case $expression in -e | "$argument") continue ;; esac
		if [ "$(sed -e "$expression" "$argument")" = "$(cat "$argument")" ]; then
			echo "this release of forktree does not work with this Go's $TOOLEXEC_IMPORTPATH/${argument##*/}; upgrade forktree, or set GOTOOLCHAIN to the Go that its go.mod names" >&2
			exit 1
		fi
	done
	sed "$@"
}

# On WebAssembly, package syscall gives constants for the host name and the process id.
# A start draws its own, so that the next one shows which seeds come from them.
edit_syscall() {
	change -e 's/return "wasip1", nil$/return askProcess().host, nil/' \
		-e '/^func Getpid/,/^}/s/return 3$/return askProcess().id/' "$1"
	cat <<-'END'
		type process struct { host string; id int; asked bool }
		var thisProcess process
		func askProcess() process {
			if thisProcess.asked = true; thisProcess.id == 0 {
				var b [4]byte
				RandomGet(b[:])
				thisProcess.host, thisProcess.id = "snapshot-", 2+(int(b[0])<<16|int(b[1])<<8|int(b[2]))%(1<<22-2)
				for rest := thisProcess.id<<8 | int(b[3]); rest > 0; rest /= 10 { thisProcess.host += string(rune('0' + rest%10)) }
			}
			return thisProcess
		}
	END
}

# A generator that is seeded before a snapshot notes the generation that will have to renew it,
# and above that its seed's digest. That is 0 in one that nobody renews.
lineage() {
	cat <<-'END'
		var thisLineage struct { generation uint32; isClone bool }
		//go:wasmimport forktree go_constant
		//go:noescape
		func isConstant(seed unsafe.Pointer, size uint32) bool
		//go:wasmimport forktree go_common
		func isCommon(digest uint32) bool
		//go:wasmimport forktree go_seed
		func noteSeed(digest uint32) bool
		func heirOf[Seed any](seeds ...Seed) uint64 {
			if thisLineage.isClone { return 0 }
			size, digest := unsafe.Sizeof(seeds[0]), uint64(0xcbf29ce484222325) // FNV-1a
			for _, b := range unsafe.Slice((*byte)(unsafe.Pointer(&seeds[0])), int(size)*len(seeds)) {
				digest = (digest ^ uint64(b)) * 0x100000001b3
			}
			short := uint32(digest>>32^digest) | 1
			said := short - 1
			for i := range seeds {
				if !isConstant(unsafe.Pointer(&seeds[i]), uint32(size)) { said = short }
			}
			if noteSeed(said) || said == short { return uint64(short)<<32 | uint64(thisLineage.generation+1) }
			return 0
		}
		func isInherited(heir *uint64) bool { return *heir != 0 && uint32(*heir) <= thisLineage.generation && !keep(heir) }
		func keep(heir *uint64) bool {
			if digest := uint32(*heir >> 32); digest != 0 && isCommon(digest) { *heir = 0 }
			return *heir == 0
		}
	END
}

edit_rand() {
	change -e 's/^._ "unsafe".*/"unsafe"/' "$1"
	lineage
}

edit_rng() {
	change -e 's/^type rngSource struct {$/& heir uint64/' \
		-e 's/^func (rng \*rngSource) Seed(seed int64) {$/& rng.heir = heirOf(seed)/' \
		-e 's/^func (rng \*rngSource) Uint64() uint64 {$/& if isInherited(\&rng.heir) { rng.renew() }/' "$1"
	echo 'func (rng *rngSource) renew() {'
	echo '	for i := range rng.vec { rng.vec[i] = int64(runtime_rand()) }'
	echo '	rng.heir = uint64(thisLineage.generation + 1)'
	echo '}'
}

edit_pcg() {
	change -e 's/^type PCG struct {$/& heir uint64/' \
		-e 's/return &PCG{seed1, seed2}$/return \&PCG{heirOf(seed1, seed2), seed1, seed2}/' \
		-e 's/^func (p \*PCG) Seed(seed1, seed2 uint64) {$/& p.heir = heirOf(seed1, seed2)/' \
		-e 's/^func (p \*PCG) UnmarshalBinary(.*{$/& p.heir = 0/' \
		-e 's/^func (p \*PCG) AppendBinary(.*{$/& if isInherited(\&p.heir) { p.renew() }/' \
		-e 's/^func (p \*PCG) Uint64(.*{$/& if isInherited(\&p.heir) { p.renew() }/' "$1"
	echo 'func (p *PCG) renew() { *p = PCG{uint64(thisLineage.generation + 1), runtime_rand(), runtime_rand()} }'
}

edit_chacha8() {
	change -e 's/^type ChaCha8 struct {$/& heir uint64/' \
		-e 's/^.c.state.Init(seed)$/&; c.heir = heirOf(seed)/' \
		-e 's/^func (c \*ChaCha8) UnmarshalBinary(.*{$/& c.heir = 0/' \
		-e 's/^func (c \*ChaCha8) AppendBinary(.*{$/& if isInherited(\&c.heir) { c.renew() }/' \
		-e 's/^func (c \*ChaCha8) Read(.*{$/& if isInherited(\&c.heir) { c.renew() }/' \
		-e 's/^func (c \*ChaCha8) Uint64(.*{$/& if isInherited(\&c.heir) { c.renew() }/' "$1"
	echo 'func (c *ChaCha8) renew() {'
	echo '	*c = ChaCha8{heir: uint64(thisLineage.generation + 1)}'
	echo '	c.state.Init64([4]uint64{runtime_rand(), runtime_rand(), runtime_rand(), runtime_rand()})'
	echo '}'
}

# What a sync.Once from the snapshot does is start-up work that was put off.
edit_once() {
	change -e 's/^import ($/& "unsafe"/' \
		-e 's/^..defer o.done.Store(true)$/&; if watchOnce != nil { defer watchOnce(uintptr(unsafe.Pointer(o)))() }/' "$1"
	echo 'var watchOnce func(address uintptr) (done func())'
}

# A timer does not show whether it is for a length or a time. Asking how far off a time is does, or for a Unix time.
# A loop that never looks at the clock may count its ticks.
edit_time() {
	looks='& if watchClock != nil { tellOfClock() }'
	change -e 's/^func (t Time) Sub(u Time) Duration {$/& d := t.sub(u); if watchSpan != nil { tellOfSpan(t, d) }; return d }; func (t Time) sub(u Time) Duration {/' \
		-e 's/^func Until(t Time) Duration {$/& d := until(t); if watchSpan != nil { tellOfSpan(t, d) }; return d }; func until(t Time) Duration {/' \
		-e 's/^func (t Time) Unix\(Milli\)\{0,1\}() int64 {$/& if watchUnix != nil { tellOfUnix() }/' \
		-e "s/^func Now() Time {\$/$looks; return unwatchedNow() }; func unwatchedNow() Time {/" -e "s/^func Since(.*{\$/$looks/" \
		-e "s/^func (t Time) After(.*{\$/$looks/" -e "s/^func (t Time) Before(.*{\$/$looks/" -e "s/^func (t Time) Compare(.*{\$/$looks/" \
		-e "s/^func (t Time) IsZero(.*{\$/$looks/" -e "s/^func (t Time) UnixNano(.*{\$/$looks/" "$1"
	# The calls through these pointers keep to functions of their own, which findKeepers knows.
	cat <<-'END'
		var onlyFrequent map[string]bool
		//go:linkname noteJob
		func noteJob(library string, isFrequent bool) {
			if onlyFrequent == nil { onlyFrequent = map[string]bool{} }
			soFar, seen := onlyFrequent[library]
			onlyFrequent[library] = isFrequent && (soFar || !seen)
		}
		var watchClock, watchUnix func()
		var watchSpan func(end Time, span Duration)
		//go:noinline
		func tellOfClock() { watchClock() }
		//go:noinline
		func tellOfUnix() { watchUnix() }
		//go:noinline
		func tellOfSpan(end Time, span Duration) { watchSpan(end, span) }
	END
}

# The scheduler stamps a tick, and not the program.
edit_sleep() { change -e 's/<- Now()/<- unwatchedNow()/' "$1"; }

# A driver under a wrapper that hides IsValid is not told that a Conn has been closed. A ping tells it.
# Nor is a driver told whose connection it makes, and so how long that may last.
edit_sql() {
	change -e 's/^.c.dc.releaseConn(err)$/c.dc.pingIfUntold(); &/' \
		-e 's/^.ci, err := db.connector.Connect(ctx)$/connecting = db; &/' "$1"
	echo 'var connecting *DB'
	cat <<-'END'
		func (dc *driverConn) pingIfUntold() {
			dc.Lock()
			defer dc.Unlock()
			_, told := dc.ci.(driver.Validator)
			if pinger, ok := dc.ci.(driver.Pinger); ok && !told { pinger.Ping(context.Background()) }
		}
	END
}

# Many libraries make an http.Transport of their own, which has no socket to dial.
edit_transport() {
	change -e 's/^.\/\/ Transport request context\.$/if carrierOf != nil { if carrier := carrierOf(t); carrier != nil { return carrier.RoundTrip(origReq) } }/' "$1"
	echo 'var carrierOf func(*Transport) RoundTripper'
}

# A value that a request sends on a channel is followed until it may have left the program. The
# goroutine that receives it holds it until it calls, sends, wakes or starts another, unlocks, or prints.
# The SDK can also watch the channels of a goroutine's select, to learn when it may have other work.
edit_runtime2() { change -e 's/^.valgrindStackID uintptr$/&; ofRequest, holds, forwards bool; descent uint64/' "$1"; }

edit_chan() {
	change -e 's/^.elemsize uint16$/&; marks uint8/' \
		-e 's/^.c.elemtype = elem$/&; if !getg().ofRequest \&\& !getg().holds { c.marks = lasting }/' \
		-e 's/^func chansend(.*{$/& noteSend(c)/' \
		-e 's/^func closechan(.*{$/& passOn(); noteOffer(c)/' \
		-e 's/^func chanrecv\((.*\) {$/& noteAsking(c); selected, received = receive(c, ep, block); noteReceipt(c, received); return }; func receive\1 {/' "$1"
	cat <<-'END'
		const (lasting = 1 << iota; carries; listed; lends; watched)
		var queues [256]*hchan
		var queueCount int
		func noteSend(c *hchan) {
			gp := getg()
			if noteOffer(c); c != nil && c.marks&lasting != 0 && (gp.ofRequest || gp.holds) { workOffered = true }
			if c != nil && c.elemsize > 0 && (gp.ofRequest || gp.holds) {
				if c.marks |= carries; c.marks&(lasting|listed) == lasting && c.dataqsiz > 0 && queueCount < len(queues) {
					c.marks |= listed
					queues[queueCount] = c
					queueCount++
				}
			}
			gp.forwards, gp.holds = gp.forwards || gp.holds && c != nil && c.marks&lasting != 0, false
		}
		func noteAsking(c *hchan) { if c != nil && c.marks&(lasting|lends) == lasting && getg().ofRequest { c.marks |= lends } }
		func noteReceipt(c *hchan, received bool) { if received && c.marks&carries != 0 { getg().holds = true } }
		var workOffered bool
		func noteOffer(c *hchan) { if c != nil && c.marks&watched != 0 { workOffered = true } }
		var timerMoved bool
		func noteReset(t *timer) { if gp := getg(); t.isChan && t.hchan().marks&lasting != 0 && (gp.ofRequest || gp.holds) { timerMoved = true } }
		func watchSelectOf(gp *g) {
			timers := 0
			for s := gp.waiting; s != nil; s = s.waitlink {
				c := s.c.get()
				if c.timer != nil { timers++ } else { c.marks |= watched }
				workOffered = workOffered || timers > 1 || c.sendq.first != nil
			}
		}
		//go:linkname passOn
		func passOn() { getg().holds = false }
		var notePassedOn func()
		var markRequest func(bool) bool
		var watchSelect func(uint64)
		var descent func() *uint64
		var heldValues func(func(uint64, uintptr, bool)) int
		func init() {
			notePassedOn = passOn
			descent = func() *uint64 { return &getg().descent }
			watchSelect = func(id uint64) { forEachGRace(func(gp *g) { if gp.goid == id { watchSelectOf(gp) } }) }
			markRequest = func(is bool) (was bool) { gp := getg(); was, gp.ofRequest = gp.ofRequest, is; return was }
			heldValues = func(holder func(uint64, uintptr, bool)) (queued int) {
				forEachGRace(func(gp *g) { if gp.holds && readgstatus(gp) == _Gwaiting { holder(gp.goid, gp.startpc, gp.forwards) } })
				for _, c := range queues[:queueCount] { if c.marks&lends == 0 { queued += int(c.qcount) } }
				return queued
			}
		}
	END
}

edit_select() {
	change -e 's/^..if cas.c.timer != nil {$/if i < nsends { noteSend(cas.c) } else { noteAsking(cas.c) }; &/' \
		-e 's/^retc:$/& if recvOK { noteReceipt(scases[casi].c, true) }/' "$1"
}

edit_proc() {
	change -e 's/^func goready(.*{$/& passOn()/' \
		-e 's/^func os_beforeExit(.*{$/& if noteExit != nil { noteExit(); Goexit() }/' \
		-e 's/^.newg.parentGoid = callergp.goid$/&; newg.descent = callergp.descent; newg.ofRequest, newg.holds, newg.forwards, callergp.holds, newg.labels = callergp.ofRequest, false, false, false, firingLabels/' "$1"
}

# Pages that the collector has freed go back to the host, as they do to an operating system. Go clears them before their next use.
edit_mem() {
	change -e 's/^func sysUnusedOS(.*{$/& releaseToHost(v, uint32(n))/' "$1"
	cat <<-'END'
		//go:wasmimport forktree release
		//go:noescape
		func releaseToHost(address unsafe.Pointer, size uint32)
	END
}

# A trial's calls fail, and a loop that gives up then must not take the others with it. edit_proc does the same for os.Exit.
edit_panic() {
	change -e 's/^.preprintpanics(&p)$/if noteExit != nil { noteExit(); goexit1() }; &/' "$1"
	echo 'var noteExit func()'
}

passes_on() {
	original=$1 start="s/^func $2(.*{\$/& passOn(); $3/"
	shift 3
	change -e "$start" "$@" "$original"
	echo '//go:linkname passOn runtime.passOn'
	echo 'func passOn()'
}
edit_fs() {
	passes_on "$1" Write 'if muted { return len(b), nil }'
	echo 'var muted bool'
}

# Locks are counted, to show whether a job that tries again may hold one. There is only one thread.
edit_mutex() {
	passes_on "$1" '(m \*Mutex) Unlock' 'taken--; if watchUnlock != nil { watchUnlock(uintptr(unsafe.Pointer(m))) }' \
		-e 's/^func (m \*Mutex) Lock(.*{$/& taken++/' -e '/^func (m \*Mutex) TryLock/,/^}/s/return true$/taken++; &/'
	echo 'var watchUnlock func(address uintptr)'
	echo 'var taken int'
}
edit_rwmutex() {
	change -e 's/^func (rw \*RWMutex) RLock(.*{$/& takenToRead++/' -e 's/^func (rw \*RWMutex) RUnlock(.*{$/& takenToRead--/' \
		-e '/^func (rw \*RWMutex) TryRLock/,/^}/s/return true$/takenToRead++; &/' "$1"
	echo 'var takenToRead int'
}

# A program may keep its state in atomics, so each write tells of its address. The functions for pointers and
# uintptr do not, since the runtime calls them where it must not be interrupted. The methods that use them do.
edit_asm() { change -e '/·Load/!s/^TEXT ·\([A-Za-z]*nt[36][24]\)(/TEXT ·unwatched\1(/' "$1"; }
edit_doc() {
	rest='\((addr [^,]*, \([a-z, ]*\) u*int[36][24]).*\)$'
	wrapper='func unwatched\1\2; func \1\2 { noteWrite(addr);'
	change -e "s/^func \\(Store[A-Za-z]*[36][24]\\)$rest/$wrapper unwatched\\1(addr, \\3) }/" \
		-e "s/^func \\([A-Z][A-Za-z]*[36][24]\\)$rest/$wrapper return unwatched\\1(addr, \\3) }/" "$1"
}
edit_value() { change -e 's/^func (v \*Value) [SC][a-zA-Z]*(.*{$/& noteWrite(v)/' "$1"; }
edit_type() {
	change -e 's/^func (x \*Pointer\[T\]) [SC][a-zA-Z]*([^{]*{/& noteWrite(x);/' "$1"
	cat <<-'END'
		var watchWrite func(address uintptr)
		func noteWrite[T any](place *T) { if watchWrite != nil { tellOfWrite(uintptr(unsafe.Pointer(place))) } }
		//go:noinline
		func tellOfWrite(address uintptr) { if watch := watchWrite; watch != nil { watch(address) } }
	END
}

# A log whose writer is no file may keep its lines, with no lock but its own. That of slog.SetDefault only passes them on.
edit_log() {
	change -e 's/^._, err := l.out.Write(\*buf)$/noteWriter(l.out); &/' "$1"
	cat <<-'END'
		var mayKeepLines bool
		func noteWriter(w io.Writer) {
			switch w.(type) {
			case *os.File, interface{ PassesLinesOn() }:
			default: mayKeepLines = mayKeepLines || w != io.Discard
			}
		}
	END
}
edit_handler() {
	change -e 's/^import ($/& _ "unsafe"/' -e 's/^._, err := h.w.Write(\*state.buf)$/noteWriter(h.w); &/' "$1"
	echo '//go:linkname noteWriter log.noteWriter'
	echo 'func noteWriter(io.Writer)'
	echo 'func (*handlerWriter) PassesLinesOn() {}'
}

# The goroutine of a time.AfterFunc inherits its profiler labels, as that of a go statement does.
edit_timers() {
	change -e 's/^func resetTimer(.*{$/& noteReset(\&t.timer)/' -e 's/^.isSending atomic.Int32$/&; labels unsafe.Pointer/' \
		-e 's/^func (t \*timer) init(.*{$/& t.labels = getg().labels/' \
		-e 's/^.f(arg, seq, delay)$/firingLabels = t.labels; &; firingLabels = nil/' "$1"
	echo 'var firingLabels unsafe.Pointer'
	echo 'var timerLabels func(*timer) *unsafe.Pointer'
	echo 'func init() { timerLabels = func(t *timer) *unsafe.Pointer { return &t.labels } }'
}

# A cron library says of each job whether it is as good as a ticker's: it has a period of an hour at most, or runs on each full hour.
# A version that these edits do not fit says nothing, and a deploy refuses it.
notes_jobs() {
	sed -e 's/^package [a-z]*/&; import _ "unsafe"/' -e "s|^func $2{\$|& noteJob(\"$TOOLEXEC_IMPORTPATH\", isFrequentJob($3))|" "$1"
	echo '//go:linkname noteJob time.noteJob'
	echo 'func noteJob(string, bool)'
}
edit_cron() {
	notes_jobs "$1" '(c \*Cron) Schedule(schedule Schedule, .*' schedule
	cat <<-'END'
		func isFrequentJob(schedule Schedule) bool {
			has := func(set uint64, from, to uint) bool { wanted := uint64(1)<<(to+1) - 1<<from; return set&wanted == wanted }
			switch s := schedule.(type) {
			case ConstantDelaySchedule: return s.Delay <= time.Hour
			case *SpecSchedule: return has(s.Second&s.Minute, 0, 0) && has(s.Hour, 0, 23) && has(s.Dom, 1, 31) && has(s.Month, 1, 12) && has(s.Dow, 0, 6)
			}
			return false
		}
	END
}
edit_scheduler() {
	sed -e 's/^package [a-z]*/&; import mirror "reflect"/' "$1" | notes_jobs - '(s \*scheduler) addOrUpdateJob(.* definition JobDefinition, .*' definition
	cat <<-'END'
		func isFrequentJob(definition any) bool {
			d := mirror.Indirect(mirror.ValueOf(definition))
			if d.Kind() != mirror.Struct { return false }
			period := d.FieldByName(map[string]string{"durationJobDefinition": "duration", "durationRandomJobDefinition": "max"}[d.Type().Name()])
			return period.CanInt() && period.Int() <= 3600e9
		}
	END
}

case $TOOLEXEC_IMPORTPATH in github.com/robfig/cron/v3 | github.com/go-co-op/gocron/v2 | \
	database/sql | log | log/slog | net/http | runtime | internal/sync | syscall | sync | sync/atomic | time | math/rand | math/rand/v2)
	for argument; do
		shift
		file=${argument##*/}
		case $TOOLEXEC_IMPORTPATH/$file in
		runtime/time.go) file=timers ;;
		esac
		case $TOOLEXEC_IMPORTPATH/$file in
		runtime/runtime2.go | runtime/chan.go | runtime/select.go | runtime/proc.go | runtime/panic.go | runtime/timers | runtime/mem_sbrk.go | internal/sync/mutex.go | syscall/fs_wasip1.go | \
			github.com/robfig/cron/v3/cron.go | github.com/go-co-op/gocron/v2/scheduler.go | \
			log/log.go | log/slog/handler.go | sync/atomic/asm.s | sync/atomic/doc*.go | sync/atomic/type.go | sync/atomic/value.go | \
			database/sql/sql.go | net/http/transport.go | syscall/syscall_wasip1.go | sync/once.go | sync/rwmutex.go | time/time.go | time/sleep.go | math/rand/rand.go | math/rand/rng.go | math/rand/v2/rand.go | math/rand/v2/pcg.go | math/rand/v2/chacha8.go)
			copy=$(mktemp "${0%/*}/XXXXXX").${argument##*.}
			{
				echo "//line $TOOLEXEC_IMPORTPATH/${argument##*/}:1"
				"edit_${file%%[_.]*}" "$argument"
			} >"$copy"
			argument=$copy
		esac
		set -- "$@" "$argument"
	done
esac
exec "$@"
