package gateway

import (
	"bytes"
	_ "embed"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

var (
	waiting    = &problem{"waiting", http.StatusTooManyRequests, false, "You have a place in the queue. Send the request again after Retry-After, with the cookie."}
	sharedPass = &problem{"rate_limited", http.StatusTooManyRequests, false, "This pass has sent more requests than one buyer does. It is safe to send the request again."}
	// mayEnter answers a waiting page.
	mayEnter = &problem{status: http.StatusNoContent}

	waitingOpening = waiting.opening()
)

//go:embed waitingpage.html
var builtInPage string

const waitMark, retryMark = "{{wait}}", "{{retry}}"

// A page is what a waiting browser is shown.
type page struct {
	parts []string // its text, and between that the marks
	// A page with a retryMark asks again by itself. For any other the browser is told to.
	asks bool
}

// newPage takes the seller's own, or "".
func newPage(text string) *page {
	if text == "" {
		text = builtInPage
	}
	p := &page{asks: strings.Contains(text, retryMark)}
	for i, outer := range strings.Split(text, waitMark) {
		if i > 0 {
			p.parts = append(p.parts, waitMark)
		}
		for j, inner := range strings.Split(outer, retryMark) {
			if j > 0 {
				p.parts = append(p.parts, retryMark)
			}
			p.parts = append(p.parts, inner)
		}
	}
	return p
}

func (p *page) append(dst []byte, expected time.Duration, retry string) []byte {
	for _, part := range p.parts {
		switch part {
		case waitMark:
			dst = appendWait(dst, expected)
		case retryMark:
			dst = append(dst, retry...)
		default:
			dst = append(dst, part...)
		}
	}
	return dst
}

func appendWait(dst []byte, wait time.Duration) []byte {
	switch minutes := int64(wait.Round(time.Minute) / time.Minute); {
	case wait == 0:
		return append(dst, "not known yet"...)
	case wait < time.Minute:
		return append(dst, "less than a minute"...)
	case minutes == 1:
		return append(dst, "about a minute"...)
	case minutes < 120:
		return append(strconv.AppendInt(append(dst, "about "...), minutes, 10), " minutes"...)
	default:
		return append(strconv.AppendInt(append(dst, "about "...), (minutes+30)/60, 10), " hours"...)
	}
}

// tellToWait answers as x.buyer says.
func (x *Exchange) tellToWait(p *page, id abi.Field) {
	seconds, expected := int(x.buyer.Sleep/time.Second), x.buyer.Expected
	if x.grpcType() != "" {
		waiting.writeWithRetry(x, id, seconds)
		return
	}
	retry, body := strconv.Itoa(seconds), x.response[:0]
	x.addStatus(waiting.status)
	if bytes.Contains(x.request.Header.Peek("Accept"), []byte("text/html")) {
		body = p.append(body, expected, retry)
		if x.addField("Content-Type", "text/html; charset=utf-8"); !p.asks {
			x.addField("Refresh", retry)
		}
	} else {
		body = append(appendJSON(append(body, waitingOpening...), id.Value), "}\n"...)
		x.addField("Content-Type", "application/problem+json")
	}
	x.addField("Retry-After", retry)
	x.addField(RoomHeader, "waiting")
	if expected > 0 {
		x.addField(WaitHeader, strconv.Itoa(int((expected+time.Second-1)/time.Second)))
	}
	x.addField("Cache-Control", "no-store")
	x.addSetCookies()
	x.addField(id.Name, id.Value)
	x.addField("Date", dateOf(time.Now()))
	x.endAnswer(abi.Response{Status: waiting.status, Body: body}, nil)
}
