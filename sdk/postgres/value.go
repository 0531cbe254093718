package postgres

import (
	"database/sql/driver"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// The OIDs of the types that have a Go type of their own. Others are strings.
const (
	typeBool        = 16
	typeBytea       = 17
	typeInt8        = 20
	typeInt2        = 21
	typeInt4        = 23
	typeFloat4      = 700
	typeFloat8      = 701
	typeDate        = 1082
	typeTimestamp   = 1114
	typeTimestampTZ = 1184
)

// timeLayouts cover DateStyle ISO, the default. Parsing allows any fraction.
var timeLayouts = []string{time.DateTime + "-07", time.DateTime + "-07:00", time.DateTime + "-07:00:00", time.DateTime, time.DateOnly}

func encode(value driver.Value) abi.Value {
	switch value := value.(type) {
	case nil:
		return abi.Value{Form: abi.Null}
	case []byte:
		if value == nil {
			return abi.Value{Form: abi.Null}
		}
		return abi.Value{Form: abi.Binary, Bytes: value}
	case time.Time:
		return abi.Value{Form: abi.Text, Bytes: value.AppendFormat(nil, time.DateTime+".999999-07:00:00")}
	default: // a string, a number or a truth value
		return abi.Value{Form: abi.Text, Bytes: fmt.Append(nil, value)}
	}
}

func decode(oid uint32, cell abi.Value) (driver.Value, error) {
	if cell.Form == abi.Null {
		return nil, nil
	}
	text := string(cell.Bytes)
	switch oid {
	case typeBool:
		return text == "t", nil
	case typeInt2, typeInt4, typeInt8:
		return strconv.ParseInt(text, 10, 64)
	case typeFloat4, typeFloat8:
		return strconv.ParseFloat(text, 64)
	case typeBytea:
		digits, ok := strings.CutPrefix(text, `\x`)
		if !ok {
			return nil, fmt.Errorf("cannot read a bytea value; set the database's bytea_output to hex")
		}
		return hex.DecodeString(digits)
	case typeDate, typeTimestamp, typeTimestampTZ:
		for _, layout := range timeLayouts {
			if at, err := time.Parse(layout, text); err == nil {
				return at, nil
			}
		}
	}
	return text, nil // also a time such as "infinity"
}

// rows have all arrived, so leaving them open holds nothing.
type rows struct {
	columns []abi.Column
	cells   []abi.Value // those not read yet
}

func (r *rows) Columns() []string {
	names := make([]string, len(r.columns))
	for i, column := range r.columns {
		names[i] = column.Name
	}
	return names
}

func (r *rows) Next(row []driver.Value) (err error) {
	if len(r.cells) == 0 {
		return io.EOF
	}
	for i, column := range r.columns {
		if row[i], err = decode(column.Type, r.cells[i]); err != nil {
			return err
		}
	}
	r.cells = r.cells[len(r.columns):]
	return nil
}

func (r *rows) Close() error { return nil }
