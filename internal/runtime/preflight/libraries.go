package preflight

import (
	"bytes"
	"fmt"
)

// statefulLibraries make ids or random numbers from state that they set up once in
// a process. A mark is what a program that links one is sure to hold: its line in the
// list of modules, or for a library that is mostly used otherwise, a function's name.
var statefulLibraries = []struct{ name, mark, advice string }{
	{"github.com/rs/xid", "\ndep\tgithub.com/rs/xid\t", "xid.New counts on from the snapshot in every clone; use uuid.NewV7 or crypto/rand"},
	{"github.com/oklog/ulid", "\ndep\tgithub.com/oklog/ulid", "ulid.Make draws the same numbers in every clone; use ulid.MustNew(ulid.Now(), crypto/rand.Reader)"},
	{"MongoDB's NewObjectID", ".NewObjectIDFromTimestamp\x00", "it counts on from the snapshot in every clone; use uuid.NewV7"},
	{"github.com/bwmarrin/snowflake", "\ndep\tgithub.com/bwmarrin/snowflake\t", "every clone has the same node number; use uuid.NewV7"},
	{"github.com/sony/sonyflake", "\ndep\tgithub.com/sony/sonyflake", "every clone has the same machine id; use uuid.NewV7"},
	{"github.com/nats-io/nuid", "\ndep\tgithub.com/nats-io/nuid\t", "nuid.Next counts on from the snapshot in every clone; use crypto/rand"},
	{"github.com/lucsky/cuid", "\ndep\tgithub.com/lucsky/cuid\t", "cuid.New draws the same numbers in every clone; use crypto/rand"},
	{"lukechampine.com/frand", "\ndep\tlukechampine.com/frand\t", "its generators draw the same numbers in every clone; use crypto/rand"},
}

// WarnOfLibraries warns of libraries in a Go program whose ids repeat across clones,
// since the sample request may not reach them. The linker keeps the list of modules and
// the names of functions among the program's data, also when it strips symbols.
func WarnOfLibraries(program []byte, warn func(string)) {
	for _, library := range statefulLibraries {
		if bytes.Contains(program, []byte(library.mark)) {
			warn(fmt.Sprintf("the program links %s, whose ids can repeat across clones: %s", library.name, library.advice))
		}
	}
}
