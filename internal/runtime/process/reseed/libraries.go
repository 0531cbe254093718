package reseed

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
)

const (
	// stockMark starts a note of node.cjs, which goes on with the file that drew in bulk.
	stockMark = "forktree\x00stock\x00"
	// maxNote and maxStocks bound the bytes of one note, and how many are reported.
	maxNote, maxStocks = 1024, 10

	objectIDAdvice = "ObjectId counts on from the snapshot in every clone; let the database make the id, or make one of 12 random bytes"
	sqliteAdvice   = "SQLite seeds its generator once in a process; make the id outside it, and pass it as a parameter"
)

var stockNote = regexp.MustCompile(`^(/[[:print:]]+)\x00`)

// statefulLibraries make ids from state that they set up once in a process. Each
// is told by a name that its runtime keeps in memory once it has found it.
var statefulLibraries = []struct{ trace, name, advice string }{
	{"/node_modules/bson/lib/", "bson", objectIDAdvice},
	{"/bson/objectid.py", "bson", objectIDAdvice},
	{"org/bson/types/ObjectId", "org.bson", objectIDAdvice},
	{"randomblob(", "SQL that calls SQLite's randomblob", sqliteAdvice},
	{"RANDOMBLOB(", "SQL that calls SQLite's randomblob", sqliteAdvice},
}

// examineMemory finds libraries that the sample request may not reach, and so the
// comparison of trial clones may not.
func examineMemory(memory io.ReaderAt, warn func(string)) error {
	const step = 256 << 10 // bytes; it stays in the processor's cache between searches
	buffer, stocks := make([]byte, step+maxNote), map[string]bool{}
	for offset := int64(0); ; offset += step {
		n, err := memory.ReadAt(buffer, offset)
		for _, library := range statefulLibraries {
			if bytes.Contains(buffer[:n], []byte(library.trace)) {
				warn(fmt.Sprintf("the server has loaded %s, whose ids can repeat across clones: %s", library.name, library.advice))
			}
		}
		for _, rest := range bytes.Split(buffer[:n], []byte(stockMark))[1:] {
			if note := stockNote.FindSubmatch(rest[:min(len(rest), maxNote)]); note != nil && len(stocks) < maxStocks {
				stocks[string(note[1])] = true
				warn(fmt.Sprintf("%s drew random bytes in bulk before the snapshot, as nanoid and uuid do. If it makes ids from those that are left, "+
					"every clone starts with the same; use crypto.randomUUID, or have it make none while the server starts and warms up", note[1]))
			}
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}
