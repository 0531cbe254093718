// Package standin takes the place of a host whose calls a deploy holds back. It
// speaks just enough of PostgreSQL's and Redis's protocols to tell a pool that
// reconnects, or checks a connection, from work. All else that is sent is work,
// whatever is encrypted included.
package standin

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// A client that is leaving says so in at most goodbyeBytes, and closes within
	// goodbyeTime. Under TLS that takes two records: the protocol's own, and TLS's.
	goodbyeBytes, goodbyeTime = 80, 250 * time.Millisecond
	// Java pads its records, and ends TLS with two. This begins one of five bytes, as PostgreSQL's and MySQL's goodbyes are.
	javasGoodbye, javasGoodbyeBytes = "\x17\x03\x03\x00\x26", 123
	maxMessageBytes                 = 64 << 10
)

// Greets reports whether a host has a usual port of SMTP or MySQL, whose clients say nothing before the host has.
// That is all there is to go by if the server has not called it yet.
func Greets(target string) bool {
	_, port, _ := net.SplitHostPort(target)
	return slices.Contains([]string{"25", "587", "3306"}, port)
}

// Serve returns true as soon as the client asks for work, and false if it leaves
// without. It calls upkeep when the client has opened or checked the connection.
// An inherited connection was opened before the checkpoint, so it begins midway.
func Serve(conn net.Conn, greets, inherited bool, upkeep func()) (work bool) {
	if greets && !inherited {
		return true
	} else if !inherited {
		upkeep()
	}
	in := bufio.NewReader(conn)
	if _, err := in.Peek(1); err != nil {
		return false
	}
	first, _ := in.Peek(in.Buffered())
	switch {
	case inherited && postgresMessage.Match(first), !inherited && postgresStart.Match(first):
		return servePostgres(in, conn, inherited, upkeep)
	case redisCommand.Match(first):
		return serveRedis(in, conn, upkeep)
	case inherited && bytes.HasPrefix(first, []byte(javasGoodbye)):
		return !leavesAfter(conn, in, javasGoodbyeBytes)
	case inherited && len(first) <= goodbyeBytes && !isText(first):
		return !leavesAfter(conn, in, goodbyeBytes)
	}
	return true
}

func leavesAfter(conn net.Conn, in io.Reader, mostBytes int64) bool {
	_ = conn.SetReadDeadline(time.Now().Add(goodbyeTime)) // on a closed connection the read fails too
	said, err := io.Copy(io.Discard, io.LimitReader(in, mostBytes+1))
	return err == nil && said <= mostBytes
}

// IsQuit reports whether all that an ending client sent is one record of TLS 1.3 that has the length
// of Redis's QUIT. A command that names a key is longer.
func IsQuit(sent []byte) bool {
	const header, sealed = "\x17\x03\x03\x00\x1f", 0x1f // 14 bytes, their type and a tag of 16
	return len(sent) == len(header)+sealed && bytes.HasPrefix(sent, []byte(header))
}

func isText(data []byte) bool {
	return !bytes.ContainsFunc(data, func(r rune) bool { return r < '\t' || r > '~' })
}

// redisHello is the three pairs of a greeting, but for the protocol's version at their end.
const redisHello = "\r\n$6\r\nserver\r\n$5\r\nredis\r\n$7\r\nversion\r\n$5\r\n7.0.0\r\n$5\r\nproto\r\n:"

var (
	redisCommand = regexp.MustCompile(`^\*\d+\r\n\$`)
	redisUpkeep  = map[string]string{
		"PING": "+PONG", "AUTH": "+OK", "SELECT": "+OK", "CLIENT": "+OK", "QUIT": "+OK", "INFO": "$9\r\nloading:0",
		"READONLY": "+OK", "HELLO": "*6" + redisHello + "2", "HELLO 3": "%3" + redisHello + "3",
		"SUBSCRIBE": "", "PSUBSCRIBE": "", // the client just goes on waiting
	}
)

func serveRedis(in *bufio.Reader, out io.Writer, upkeep func()) (work bool) {
	number := func() int {
		line, _ := in.ReadSlice('\n')
		n, _ := strconv.Atoi(string(bytes.Trim(line, "*$\r\n")))
		return n
	}
	for {
		if _, err := in.Peek(1); err != nil {
			return false
		}
		var command string
		for i := range number() {
			size := number()
			word, err := in.Peek(size + len("\r\n"))
			if err != nil || size < 0 {
				return true
			}
			if i == 0 {
				command = strings.ToUpper(string(word[:size]))
			} else if i == 1 && command == "HELLO" && string(word[:size]) == "3" {
				command = "HELLO 3"
			}
			_, _ = in.Discard(len(word)) // they are in the buffer
		}
		reply, known := redisUpkeep[command]
		if !known {
			return true
		}
		if upkeep(); reply != "" {
			_, _ = io.WriteString(out, reply+"\r\n") // the next read fails too
		}
	}
}
