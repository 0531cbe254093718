package load

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"reflect"
	"testing"
)

var responses = []string{
	"HTTP/1.1 200 OK\r\ncontent-length: 5\r\nForktree-Instance: a\r\n\r\nhello",
	"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 429 Too Many Requests\r\nContent-Length: 5\r\nConnection: close\r\n\r\nhello",
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nhe\r\n3\r\nllo\r\n0\r\nTrailing: 1\r\n\r\n",
}

func TestAResponseIsWholeOnlyAtItsLastByte(t *testing.T) {
	for _, text := range responses {
		for n := range len(text) {
			if _, err := parseResponse([]byte(text[:n]), true); err != errIncomplete {
				t.Errorf("%q: %v", text[:n], err)
			}
		}
		if r, err := parseResponse([]byte(text+"more"), false); err != nil || string(r.body) != "hello" || r.size != len(text) {
			t.Errorf("%q: %+v, %v", text, r, err)
		}
	}
}

// Where both accept a response, the standard library must read the same one.
func FuzzParseResponse(f *testing.F) {
	for _, text := range responses {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		ours, err := parseResponse(data, true)
		if err != nil {
			return
		}
		if ours.size <= 0 || ours.size > len(data) {
			t.Fatalf("size %d of %d", ours.size, len(data))
		}
		theirs, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(data)), nil)
		if err != nil || theirs.StatusCode < 200 || theirs.ProtoMinor != 1 {
			return
		}
		if body, err := io.ReadAll(theirs.Body); err == nil && (theirs.StatusCode != ours.status || !bytes.Equal(body, ours.body)) {
			t.Fatalf("we read %d %q, and net/http %d %q", ours.status, ours.body, theirs.StatusCode, body)
		}
	})
}

var someRecords = []Record{
	{Function: "checkout", Calls: []Record{{Function: "pricing", Path: "/0", OrderID: "a"}, {Path: "/0/0", Transport: Unseen}}},
	{
		Buyer: 9, Attempt: 2, Due: 5, Sent: 6, Done: 7e9, Function: "f", Node: "n", Key: 1 << 63, Status: 200, ExtraBytes: 3,
		RequestID: "r", Instance: "i", Snapshot: "s", RepeatedHeader: true, Verdict: Incorrect, Why: "w", OrderID: "o",
		MinVersion: 1, MaxVersion: 2,
	},
	{Due: 5, Sent: NotSent, Done: 5, Function: "f", Node: "m", Transport: NoConnection},
	{Function: "n", Node: "f", Status: 429, Problem: true, Code: "c", RetryAfter: true},
	{MayHaveRun: true},
}

func encodeRecords(records []Record) []byte {
	var file bytes.Buffer
	w := NewRecordWriter(&file)
	for _, r := range records {
		w.Write(&r)
	}
	w.Close()
	return file.Bytes()
}

func decodeRecords(file []byte) (records []Record, err error) {
	err = readRecords(bytes.NewReader(file), func(r Record) bool { records = append(records, r); return true })
	return records, err
}

func TestRecordFileKeepsEveryFieldAndShowsACut(t *testing.T) {
	file := encodeRecords(someRecords)
	if got, err := decodeRecords(file); err != nil || !reflect.DeepEqual(got, someRecords) {
		t.Errorf("got %+v, %v", got, err)
	}
	for n := range len(file) {
		if _, err := decodeRecords(file[:n]); err == nil {
			t.Errorf("a file cut to %d of %d bytes passed as whole", n, len(file))
		}
	}
}

func FuzzRecordFile(f *testing.F) {
	f.Add(encodeRecords(someRecords))
	f.Fuzz(func(t *testing.T, file []byte) {
		records, _ := decodeRecords(file)
		if again, err := decodeRecords(encodeRecords(records)); err != nil || !reflect.DeepEqual(again, records) {
			t.Fatalf("%+v came back as %+v, %v", records, again, err)
		}
	})
}

func BenchmarkReadRecords(b *testing.B) {
	var file bytes.Buffer
	w := NewRecordWriter(&file)
	for range b.N {
		w.Write(&someRecords[0])
	}
	w.Close()
	b.ResetTimer()
	if err := readRecords(&file, func(Record) bool { return true }); err != nil {
		b.Fatal(err)
	}
}
