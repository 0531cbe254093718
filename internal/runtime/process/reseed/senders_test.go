package reseed

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestWhichMemoryShowsASharedSender(t *testing.T) {
	const session = "\x1e\x00\x00\x00\x05id\x00\x10\x00\x00\x00\x04"
	for memory, want := range map[string]string{
		session: mongoSession, session + "forktree\x00renews\x00mongodb": "", session + "forktree\x00renews\x00kafka": mongoSession,
		"protocol-requests-rate-22": kafkaProducer, "protocol-requests-rate-3": "", "enable.idempotence": "",
	} {
		got, server := "", Server{Memory: strings.NewReader(memory), Function: manifest.Function{AllowHosts: []string{"db.test:1"}}}
		if err := examineSenders(server, func(name, _ string) { got += name }); err != nil || got != want {
			t.Errorf("%q: refused for %q, with the error %v", memory, got, err)
		}
	}
}

func TestGoProgramIsRefusedIfItCanProduceOrHaveASession(t *testing.T) {
	const produces = "github.com/twmb/franz-go/pkg/kgo.(*Client).produce\x00"
	for table, want := range map[string]int{
		"go.mongodb.org/mongo-driver/v2/x/mongo/driver/session.(*Pool).GetSession\x00": 1, "go.mongodb.org/mongo-driver/v2/bson.Marshal\x00": 0,
		produces: 1, produces + "main.main.DisableIdempotentWrite.func1\x00": 1, "github.com/twmb/franz-go/pkg/kgo.NewClient\x00": 0,
	} {
		if got := goSenders([]byte(table)); len(got) != want {
			t.Errorf("%q: found %v", table, got)
		}
	}
}

// The program here is the test's own, which has the setting's name as a constant.
func TestOpenProducerOfLibrdkafkasInACompiledProgramIsRefused(t *testing.T) {
	proc := t.TempDir()
	program, err := os.Executable()
	if err = errors.Join(err, os.MkdirAll(filepath.Join(proc, "1/task/2"), 0o700), os.Symlink(program, filepath.Join(proc, "1/exe")),
		os.WriteFile(filepath.Join(proc, "1/task/2/comm"), []byte("rdk:main\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for memory, want := range map[string]string{"rdkafka#producer-1": kafkaProducer, "rdkafka#consumer-1": ""} {
		got, server := "", Server{Proc: proc, PIDs: []int{1}, Memory: strings.NewReader(memory), Function: manifest.Function{AllowHosts: []string{"db.test:1"}}}
		if err := examineSenders(server, func(name, _ string) { got += name }); err != nil || got != want {
			t.Errorf("%q: refused for %q, with the error %v", memory, got, err)
		}
	}
}
