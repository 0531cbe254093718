package standin

import (
	"bufio"
	"errors"
	"io"
	"net"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

var (
	// A length, and then version 3 or a request for encryption.
	postgresStart = regexp.MustCompile(`(?s)^\x00\x00..(\x00\x03|\x04)`)
	// A message's type, and the first byte of its length.
	postgresMessage = regexp.MustCompile(`^[QPBCDSX]\x00`)
	postgresUpkeep  = regexp.MustCompile(`(?i)^\s*(|--[^\n]*|select 1|(begin|commit|rollback|set|listen|deallocate)\b[^;]*)\s*;?\s*$`)

	postgresSettings = map[string]string{
		"server_version": "16.0", "client_encoding": "UTF8", "server_encoding": "UTF8", "DateStyle": "ISO, MDY", "TimeZone": "UTC",
		"standard_conforming_strings": "on", "integer_datetimes": "on",
	}
)

func servePostgres(in *bufio.Reader, out io.Writer, begun bool, upkeep func()) (work bool) {
	b := pgproto3.NewBackend(in, out)
	b.SetMaxBodyLen(maxMessageBytes)
	ready := &pgproto3.ReadyForQuery{TxStatus: 'I'}
	for !begun {
		message, err := b.ReceiveStartupMessage()
		if err != nil {
			return true // it insists on TLS, so there is no telling
		}
		if _, begun = message.(*pgproto3.StartupMessage); !begun {
			_, _ = io.WriteString(out, "N") // the next read fails too
			continue
		}
		b.Send(&pgproto3.AuthenticationOk{})
		for name, value := range postgresSettings {
			b.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
		}
		b.Send(ready)
	}

	var verb string // of the latest statement
	known := false  // it is upkeep; one that was prepared before the checkpoint may be anything
	note := func(statement string) bool {
		verb, _, _ = strings.Cut(strings.ToUpper(strings.Trim(statement, "; \t\r\n")), " ")
		if known = postgresUpkeep.MatchString(statement); known {
			upkeep()
		}
		return known
	}
	one := &pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("?column?"), DataTypeOID: pgtype.Int4OID, DataTypeSize: 4, TypeModifier: -1}}}
	execute := func() {
		switch verb {
		case "", "--":
			b.Send(&pgproto3.EmptyQueryResponse{})
			return
		case "SELECT":
			b.Send(&pgproto3.DataRow{Values: [][]byte{[]byte("1")}})
			verb = "SELECT 1"
		case "BEGIN":
			ready.TxStatus = 'T'
		case "COMMIT", "ROLLBACK":
			ready.TxStatus = 'I'
		}
		b.Send(&pgproto3.CommandComplete{CommandTag: []byte(verb)})
	}
	for {
		_ = b.Flush() // a client that has left may have said more
		message, err := b.Receive()
		if _, broken := errors.AsType[net.Error](err); err != nil {
			return !broken && !errors.Is(err, io.ErrUnexpectedEOF)
		}
		switch m := message.(type) {
		case *pgproto3.Query:
			if !note(m.String) {
				return true
			}
			if verb == "SELECT" {
				b.Send(one)
			}
			execute()
			b.Send(ready)
		case *pgproto3.Parse:
			if !note(m.Query) {
				return true
			}
			b.Send(&pgproto3.ParseComplete{})
		case *pgproto3.Bind:
			if !known {
				return true
			}
			b.Send(&pgproto3.BindComplete{})
		case *pgproto3.Describe:
			if m.ObjectType == 'S' {
				b.Send(&pgproto3.ParameterDescription{})
			}
			if verb == "SELECT" {
				b.Send(one)
			} else {
				b.Send(&pgproto3.NoData{})
			}
		case *pgproto3.Execute:
			execute()
			known = false
		case *pgproto3.Close:
			b.Send(&pgproto3.CloseComplete{})
		case *pgproto3.Sync:
			b.Send(ready)
		case *pgproto3.Flush, *pgproto3.Terminate:
		default:
			return true
		}
	}
}
