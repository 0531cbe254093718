package reseed

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/forktree/forktree/internal/runtime/preflight"
)

// MongoDB and Kafka take a write for a retry if they have seen its sender's id with its number. They confirm it, and store nothing.
// The agents give each clone ids of its own in the drivers that they know. A server that has such an id from any other is refused.
const (
	mongoSession, kafkaProducer = "mongodb-session", "kafka-producer"

	lostWrite  = "MongoDB would take one clone's write for a retry of another's, confirm it and store nothing; set retryWrites=false and use no transactions"
	lostRecord = "Kafka would take one clone's record for a retry of another's, confirm it and store nothing; make the producer in the after_clone hook, or turn its idempotence off"

	sessionAdvice   = lostWrite + ", or in Node.js leave the package mongodb out of the bundle, or in PHP set disableClientPersistence"
	goSessionAdvice = lostWrite + ". A new client in a hook does not help, since Go's driver seeds its ids once"
	producerAdvice  = lostRecord + ", or in Node.js leave kafkajs out of the bundle"
	franzAdvice     = lostRecord + ", or have franz-go produce nothing at start-up and for the sample"
)

// senderTraces are what a snapshot's memory has once a driver has such an id.
var senderTraces = []struct {
	name, advice string
	renewed      string // an agent's note that it sees to them
	traces       []senderTrace
}{
	{mongoSession, sessionAdvice, "forktree\x00renews\x00mongodb", []senderTrace{
		{text: "forktree\x00sends\x00mongodb"},
		{text: "\x1e\x00\x00\x00\x05id\x00\x10\x00\x00\x00\x04"}, // a session's id in BSON, as the driver for C keeps it
	}},
	{kafkaProducer, producerAdvice, "forktree\x00renews\x00kafka", []senderTrace{
		{text: "forktree\x00sends\x00kafka"},
		{text: "protocol-requests-rate-22"},                       // sarama's meter for InitProducerId
		{"ProducerId set to {} with epoch {}", "kafka-producer-"}, // Java's handler for the answer to that
		{"enable.idempotence", "rdk:main"},                        // librdkafka leaves it off unless the program names it
		{"transactional.id", "rdk:main"},
	}},
}

// A senderTrace that names a thread counts only while the server has that thread, and so an open client.
type senderTrace struct{ text, thread string }

func examineSenders(server Server, refuse func(name, advice string)) error {
	if len(server.Function.AllowHosts) == 0 {
		return nil
	}
	const step, overlap = 256 << 10, 64 // bytes
	threads, buffer := threadNames(server), make([]byte, step+overlap)
	found, renewed := map[string]bool{}, map[string]bool{}
	var err error
	for offset, n := int64(0), 0; err == nil; offset += step {
		n, err = server.Memory.ReadAt(buffer, offset)
		for _, sender := range senderTraces {
			renewed[sender.name] = renewed[sender.name] || bytes.Contains(buffer[:n], []byte(sender.renewed))
			found[sender.name] = found[sender.name] || slices.ContainsFunc(sender.traces, func(trace senderTrace) bool {
				return (trace.thread == "" || threads[trace.thread]) && bytes.Contains(buffer[:n], []byte(trace.text))
			})
		}
	}
	if err != io.EOF {
		return err
	}
	for _, sender := range senderTraces {
		if found[sender.name] && !renewed[sender.name] {
			refuse(sender.name, sender.advice)
		}
	}
	return nil
}

func threadNames(server Server) map[string]bool {
	names := map[string]bool{}
	for _, pid := range server.PIDs {
		files, _ := filepath.Glob(fmt.Sprintf("%s/%d/task/*/comm", server.Proc, pid)) // the pattern is well formed
		for _, file := range files {
			name, _ := os.ReadFile(file) // a thread that has ended has no client
			names[string(bytes.TrimSpace(name))] = true
		}
	}
	return names
}

// goSenders finds clients whose memory does not show whether they are at risk. franz-go is idempotent unless it is told otherwise,
// perhaps only for some settings. MongoDB's driver draws ids from one generator of the process's, so even a clone's new client repeats them.
func goSenders(table []byte) (found []source) {
	if preflight.HasFunction(table, "franz-go/pkg/kgo.(*Client).produce") {
		found = append(found, source{refused, kafkaProducer, franzAdvice})
	}
	if preflight.HasFunction(table, "/x/mongo/driver/session.(*Pool).GetSession") {
		found = append(found, source{refused, mongoSession, goSessionAdvice})
	}
	return found
}
