package preflight

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
)

// idMakers are the functions that draw on state which a library sets up once in a
// process. The linker keeps a function, and its name, only if the program can call it.
var idMakers = []struct {
	library   string
	functions []string // how their names end
	advice    string
}{
	{"github.com/rs/xid", []string{"github.com/rs/xid.NewWithTime"}, "xid.New counts on from the snapshot; use uuid.NewV7 or crypto/rand"},
	{"github.com/oklog/ulid", []string{"oklog/ulid/v2.Make", "oklog/ulid/v2.DefaultEntropy"}, "ulid.Make keeps random bytes in a buffer; use ulid.MustNew(ulid.Now(), crypto/rand.Reader)"},
	{"github.com/google/uuid.EnableRandPool", []string{"github.com/google/uuid.EnableRandPool"}, "the pool's random bytes are in the snapshot; do not enable it"},
	{"go.mongodb.org/mongo-driver", []string{".NewObjectIDFromTimestamp"}, "NewObjectID counts on from the snapshot; use uuid.NewV7"},
	{"github.com/bwmarrin/snowflake", []string{"bwmarrin/snowflake.(*Node).Generate"}, "every clone has the same node number; use uuid.NewV7"},
	{"github.com/sony/sonyflake", []string{".(*Sonyflake).NextID"}, "every clone has the same machine id; use uuid.NewV7"},
	{"github.com/nats-io/nuid", []string{"nats-io/nuid.(*NUID).Next"}, "nuid.Next counts on from the snapshot; use crypto/rand, and with nats.go connect in each clone, with a nats.CustomInboxPrefix from there"},
	{"github.com/lucsky/cuid", []string{"lucsky/cuid.New", "lucsky/cuid.Slug"}, "cuid.New counts on from the snapshot; use crypto/rand"},
	{"lukechampine.com/frand", []string{"lukechampine.com/frand.(*RNG).Read"}, "its generators are seeded once; use crypto/rand"},
	{"golang.org/x/exp/rand", []string{"golang.org/x/exp/rand.Seed", "golang.org/x/exp/rand.NewSource"}, "its generators are seeded once; use math/rand/v2"},
}

// HasFunction reports whether a Go program has a function whose name ends in this way.
func HasFunction(program []byte, name string) bool {
	return bytes.Contains(program, []byte(name+"\x00"))
}

// IDMakersIn yields each of those libraries that a Go program can make ids with, and what to do about it.
func IDMakersIn(program []byte) iter.Seq2[string, string] {
	return func(yield func(library, advice string) bool) {
		for _, maker := range idMakers {
			if slices.ContainsFunc(maker.functions, func(name string) bool { return HasFunction(program, name) }) && !yield(maker.library, maker.advice) {
				return
			}
		}
	}
}

// CheckIDMakers refuses a Go function that can make ids with a library that repeats
// them across clones, since the sample request may not reach it.
func CheckIDMakers(fn manifest.Function, program []byte) error {
	var libraries, lines []string
	for library, advice := range IDMakersIn(program) {
		if !slices.Contains(fn.SharedGenerators, library) {
			libraries = append(libraries, library)
			lines = append(lines, fmt.Sprintf("the program uses %s, whose values repeat across clones: %s.", library, advice))
		}
	}
	if len(libraries) == 0 {
		return nil
	}
	return Finding{
		Problem:   strings.Join(lines, "\n"),
		Condition: "If they may repeat, or sdk.AfterClone makes the generator anew",
		Key:       "shared_generators", Values: slices.Concat(fn.SharedGenerators, libraries),
	}
}
