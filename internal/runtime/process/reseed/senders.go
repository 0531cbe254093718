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

// rdkafkaThread is the thread that each open client of librdkafka's has.
const rdkafkaThread = "rdk:main"

// A senderTrace is what a snapshot's memory has once a driver has such an id.
type senderTrace struct {
	name, text string
	thread     string // it counts only while the server has this thread, and so an open client
	inProgram  string // and only if a program's own file has this constant, which no snapshot holds
	unless     string // an agent's note that it renews a driver which leaves the same text
}

var senderTraces = []senderTrace{
	{name: mongoSession, text: "forktree\x00sends\x00mongodb"},
	{name: mongoSession, text: "\x1e\x00\x00\x00\x05id\x00\x10\x00\x00\x00\x04", unless: "forktree\x00renews\x00mongodb"}, // a session's id in BSON, as the driver for C keeps it
	{name: kafkaProducer, text: "forktree\x00sends\x00kafka"},
	{name: kafkaProducer, text: "protocol-requests-rate-22"},                                     // sarama's meter for InitProducerId
	{name: kafkaProducer, text: "ProducerId set to {} with epoch {}", thread: "kafka-producer-"}, // Java's handler for the answer to that
	{name: kafkaProducer, text: "enable.idempotence", thread: rdkafkaThread},                     // librdkafka leaves it off unless the program names it
	{name: kafkaProducer, text: "transactional.id", thread: rdkafkaThread},
	{name: kafkaProducer, text: "#producer-", thread: rdkafkaThread, inProgram: "enable.idempotence"}, // from the name that it gives a producer
	{name: kafkaProducer, text: "#producer-", thread: rdkafkaThread, inProgram: "transactional.id"},
}

var senderAdvice = map[string]string{mongoSession: sessionAdvice, kafkaProducer: producerAdvice}

func examineSenders(server Server, refuse func(name, advice string)) error {
	if len(server.Function.ReachableHosts()) == 0 {
		return nil
	}
	const step, overlap = 256 << 10, 64 // bytes
	threads, buffer := threadNames(server), make([]byte, step+overlap)
	traces := slices.DeleteFunc(slices.Clone(senderTraces), func(trace senderTrace) bool {
		return trace.thread != "" && !threads[trace.thread] || trace.inProgram != "" && !programHas(server, trace.inProgram)
	})
	found := map[string]bool{}
	var err error
	for offset, n := int64(0), 0; err == nil; offset += step {
		n, err = server.Memory.ReadAt(buffer, offset)
		for _, trace := range traces {
			for _, text := range []string{trace.text, trace.unless} {
				found[text] = found[text] || text != "" && bytes.Contains(buffer[:n], []byte(text))
			}
		}
	}
	if err != io.EOF {
		return err
	}
	for name, advice := range senderAdvice {
		if slices.ContainsFunc(traces, func(trace senderTrace) bool { return trace.name == name && found[trace.text] && !found[trace.unless] }) {
			refuse(name, advice)
		}
	}
	return nil
}

// programHas reports whether a text is among the constants of a program that the server runs. Shared libraries do not count.
func programHas(server Server, text string) bool {
	seen, budget := map[string]bool{}, int64(maxExamined)
	return slices.ContainsFunc(server.PIDs, func(pid int) bool {
		link := fmt.Sprintf("%s/%d/exe", server.Proc, pid)
		name, _ := os.Readlink(link)
		if seen[name] {
			return false
		}
		seen[name] = true
		file := openProgram(link, &budget)
		if file == nil {
			return false
		}
		defer file.close()
		return bytes.Contains(file.section(".rodata"), []byte(text))
	})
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
		found = append(found, refusedSource(kafkaProducer, franzAdvice))
	}
	if preflight.HasFunction(table, "/x/mongo/driver/session.(*Pool).GetSession") {
		found = append(found, refusedSource(mongoSession, goSessionAdvice))
	}
	return found
}
