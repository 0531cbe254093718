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

	sessionAdvice = "MongoDB would take one clone's write for a retry of another's, confirm it and store nothing; " +
		"make the client in the after_clone hook, or in Node.js leave the package mongodb out of the bundle"
	producerAdvice = "Kafka would take one clone's record for a retry of another's, confirm it and store nothing; " +
		"make the producer in the after_clone hook, or turn its idempotence off, or in Node.js leave kafkajs out of the bundle"
)

// senderTraces are what a snapshot's memory has once a driver has such an id.
var senderTraces = []struct {
	name, advice string
	renewed      string // an agent's note that it sees to them
	traces       []senderTrace
}{
	{mongoSession, sessionAdvice, "forktree\x00renews\x00mongodb", []senderTrace{
		{text: "forktree\x00sends\x00mongodb"},
		{text: "\x1e\x00\x00\x00\x05id\x00\x10\x00\x00\x00\x04"}, // a session's id in BSON, as the drivers for C and Go keep it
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

// goProducers finds franz-go's, which is idempotent unless it is told otherwise. Its memory does not show whether it has an id yet,
// and a program that can call DisableIdempotentWrite may do so only for some settings.
func goProducers(table []byte) []source {
	if !preflight.HasFunction(table, "franz-go/pkg/kgo.(*Client).produce") {
		return nil
	}
	return []source{{refused, kafkaProducer, "franz-go gets an id with its first record, and Kafka would then take one clone's record for a retry of another's, " +
		"confirm it and store nothing; make the client in the after_clone hook, or produce nothing at start-up and for the sample, or use kgo.DisableIdempotentWrite"}}
}
