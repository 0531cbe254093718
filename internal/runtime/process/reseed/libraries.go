package reseed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
)

const (
	// searchStep is in bytes. So many stay in the processor's cache between searches, of which mostSearches run at once.
	searchStep, mostSearches = 256 << 10, 4
	// notePrefix starts each note of an agent.
	notePrefix = "forktree\x00"
	// stockMark starts a note of node.cjs, which goes on with the file that drew in bulk.
	stockMark = "forktree\x00stock\x00"
	// maxNote and maxStocks bound the bytes of one note, and how many are reported.
	maxNote, maxStocks = 1024, 10

	threadRng = "ThreadRng"

	objectIDAdvice = "ObjectId counts on from the snapshot in every clone; let the database make the id, or make one of 12 random bytes"
	moduleAdvice   = "it has drawn ahead, and only a known version that require loads is renewed; load it with createRequire from node:module, or use crypto.randomUUID"
	nuidAdvice     = "clones could get each other's replies from NATS; use nats 2 or later, or @nats-io, and leave it out of the bundle"
	inboxAdvice    = "every clone would await NATS's replies in one inbox, and could take another's; connect anew in the after_clone hook, with an inbox prefix made there of random bytes"
	ownerAdvice    = "its locks name their owner by an id from start-up, so every clone would hold each at once; make the client anew in the after_clone hook"
)

var stockNote = regexp.MustCompile(`^(/[[:print:]]+)\x00`)

// natsInbox is the subject under which a client of NATS, in any language, awaits all its replies once it has made a request.
var natsInbox = regexp.MustCompile(`_INBOX\.[0-9A-Za-z]{22}\.\*`)

// statefulLibraries make ids from state that they set up once in a process, and that no agent
// renews. Each is told by a name that its runtime keeps in memory once it has found it.
var statefulLibraries = []struct{ trace, name, advice string }{
	{"/node_modules/bson/lib/bson/objectid.js", "bson", objectIDAdvice}, // before version 4
	{"forktree\x00keeps\x00uid", "uid", moduleAdvice},                   // notes of makers.cjs
	{"forktree\x00keeps\x00hexoid", "hexoid", moduleAdvice},
	{"forktree\x00keeps\x00@lukeed/uuid", "@lukeed/uuid", moduleAdvice},
	{"forktree\x00keeps\x00nuid", "nuid", nuidAdvice},
	{"org/bson/types/ObjectId", "org.bson", objectIDAdvice},
	{"org/redisson/RedissonLock", "Redisson", ownerAdvice},
	{"integration/redis/util/RedisLockRegistry$", "RedisLockRegistry", ownerAdvice},
	{"integration/jdbc/lock/JdbcLockRegistry$", "JdbcLockRegistry", ownerAdvice},
}

// hasThreadRng finds one of Rust's that has been drawn from, in versions 0.7 to 0.9 of the crate rand. One that
// has not seeds itself in each clone. Four words follow its key: the blocks that it has made, a stream
// of 0, the bytes after which it is seeded again, and those that are left until then.
func hasThreadRng(memory []byte) bool {
	const keySize, word, threshold, blockSize, blocksAtOnce = 32, 8, 64 << 10, 64, 4
	for ; len(memory) >= keySize+4*word; memory = memory[2*word:] { // the state is aligned so
		words := memory[keySize:]
		if binary.NativeEndian.Uint64(words[2*word:]) != threshold || binary.NativeEndian.Uint64(words[word:]) != 0 {
			continue
		}
		blocks, left := binary.NativeEndian.Uint64(words), binary.NativeEndian.Uint64(words[3*word:])
		if blocks > 0 && blocks <= threshold/blockSize && blocks%blocksAtOnce == 0 && left == threshold-blocks*blockSize && looksDrawn(memory[:keySize]) {
			return true
		}
	}
	return false
}

// linksThreadRng reports whether a file that the server has mapped has that generator's message of failure.
func linksThreadRng(server Server) bool {
	seen, budget := map[string]bool{}, int64(maxExamined)
	for _, pid := range server.PIDs {
		links, _ := filepath.Glob(fmt.Sprintf("%s/%d/map_files/*", server.Proc, pid)) // the pattern is well formed
		for _, link := range links {
			name, _ := os.Readlink(link)
			if seen[name] {
				continue
			}
			seen[name] = true
			if file := openProgram(link, &budget); file != nil {
				constants := file.section(".rodata")
				file.close()
				if bytes.Contains(constants, []byte("could not initialize thread_rng")) || bytes.Contains(constants, []byte("could not initialize ThreadRng")) {
					return true
				}
			}
		}
	}
	return false
}

// looksDrawn tells 32 random bytes from numbers, addresses and text. A JVM has such counters after those.
func looksDrawn(key []byte) bool {
	const mostZeros, leastValues = 4, 20
	values := slices.Compact(slices.Sorted(slices.Values(key)))
	return bytes.Count(key, []byte{0}) <= mostZeros && len(values) >= leastValues && values[len(values)-1] >= utf8.RuneSelf
}

// examineMemory finds libraries that the sample request may not reach, and so the
// comparison of trial clones may not.
func examineMemory(memory io.ReaderAt, warn func(string), refuse func(name, advice string)) error {
	found := traces{seen: map[string]bool{}}
	var searches errgroup.Group
	lanes := min(runtime.GOMAXPROCS(0), mostSearches)
	for lane := range lanes {
		searches.Go(func() error {
			buffer := make([]byte, searchStep+maxNote)
			for step := lane; ; step += lanes {
				n, err := memory.ReadAt(buffer, int64(step)*searchStep)
				if found.search(buffer[:n]); err == io.EOF {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	err := searches.Wait()
	found.judge(warn, refuse)
	return err
}

// traces is what searches of a snapshot's memory have found.
type traces struct {
	mu     sync.Mutex
	seen   map[string]bool // texts, and threadRng and inboxTrace for what is found otherwise
	stocks []string        // the files that drew in bulk
}

const (
	inboxTrace, ownInboxTrace = "_INBOX.", notePrefix + "renews\x00nats"
	blobTrace, upperBlobTrace = "randomblob(", "RANDOMBLOB("
	knexTrace, sqliteTrace    = "/knex/lib/", "sqlite_master"
)

func (t *traces) search(memory []byte) {
	hasNotes := bytes.Contains(memory, []byte(notePrefix)) // which spares most of it a search for each
	has := func(trace string) bool {
		return (hasNotes || !strings.HasPrefix(trace, notePrefix)) && bytes.Contains(memory, []byte(trace))
	}
	seen := map[string]bool{threadRng: hasThreadRng(memory), inboxTrace: has(inboxTrace) && natsInbox.Match(memory)}
	for _, trace := range []string{ownInboxTrace, blobTrace, upperBlobTrace, knexTrace, sqliteTrace} {
		seen[trace] = has(trace)
	}
	for _, library := range statefulLibraries {
		seen[library.trace] = has(library.trace)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for trace, found := range seen {
		t.seen[trace] = t.seen[trace] || found
	}
	if !hasNotes {
		return
	}
	for _, rest := range bytes.Split(memory, []byte(stockMark))[1:] {
		note := stockNote.FindSubmatch(rest[:min(len(rest), maxNote)])
		if note != nil && len(t.stocks) < maxStocks && !slices.Contains(t.stocks, string(note[1])) {
			t.stocks = append(t.stocks, string(note[1]))
		}
	}
}

func (t *traces) judge(warn func(string), refuse func(name, advice string)) {
	for _, library := range statefulLibraries {
		if t.seen[library.trace] {
			refuse(library.name, library.advice)
		}
	}
	if t.seen[threadRng] {
		refuse(threadRng, "Rust's crate rand has drawn from it before the checkpoint; take ids and tokens from OsRng or getrandom")
	}
	if t.seen[inboxTrace] && !t.seen[ownInboxTrace] {
		refuse("nats-inbox", inboxAdvice)
	}
	for _, file := range t.stocks {
		warn(fmt.Sprintf("%s drew random bytes in bulk before the snapshot, as a bundled or unknown version of nanoid or uuid does. If it makes ids from those that are left, "+
			"every clone starts with the same; use crypto.randomUUID, or have it make none while the server starts and warms up", file))
	}
	if (t.seen[blobTrace] || t.seen[upperBlobTrace]) && (t.seen[sqliteTrace] || !t.seen[knexTrace]) { // knex has that SQL whatever its database is
		warn("the server has SQL that calls SQLite's randomblob. That is renewed in the shared library libsqlite3, and repeats across clones in a program that has a copy of its own")
	}
}
