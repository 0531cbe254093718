package preflight

import (
	"bytes"
	"fmt"
)

// statefulLibraries make ids or random numbers from state that they set up once
// in a process. A path also stands for its later major versions.
var statefulLibraries = []struct{ path, advice string }{
	{"github.com/rs/xid", "xid.New counts on from the snapshot in every clone; use uuid.NewV7 or crypto/rand"},
	{"github.com/oklog/ulid", "ulid.Make draws the same numbers in every clone; use ulid.MustNew(ulid.Now(), crypto/rand.Reader)"},
	{"go.mongodb.org/mongo-driver", "NewObjectID counts on from the snapshot in every clone; let the database make the id"},
	{"github.com/bwmarrin/snowflake", "every clone has the same node number; use uuid.NewV7"},
	{"github.com/sony/sonyflake", "every clone has the same machine id; use uuid.NewV7"},
	{"github.com/nats-io/nuid", "nuid.Next counts on from the snapshot in every clone; call RandomizePrefix after cloning"},
	{"github.com/lucsky/cuid", "cuid.New draws the same numbers in every clone; use cuid.NewCrypto"},
	{"lukechampine.com/frand", "its generators draw the same numbers in every clone; use crypto/rand"},
}

// WarnOfLibraries warns of libraries in a Go program whose ids repeat across
// clones, since the sample request may not reach them. The linker keeps the list
// of modules among the program's data, also when it strips symbols.
func WarnOfLibraries(program []byte, warn func(string)) {
	for _, library := range statefulLibraries {
		entry := "\ndep\t" + library.path
		if bytes.Contains(program, []byte(entry+"\t")) || bytes.Contains(program, []byte(entry+"/v")) {
			warn(fmt.Sprintf("the program links %s, whose ids can repeat across clones: %s", library.path, library.advice))
		}
	}
}
