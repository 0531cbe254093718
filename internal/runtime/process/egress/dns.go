package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/reads"
)

const (
	// nameServer is where resolvers ask if they have no settings.
	nameServer = "127.0.0.1:53"

	maxLookups    = 32              // at once, for one instance
	lookupTimeout = 4 * time.Second // resolvers ask again after 5
	ttlSeconds    = 30
	udpBytes      = 512
	typeHTTPS     = dnsmessage.Type(65)
)

var hostName = regexp.MustCompile(`^[a-z0-9_.-]+$`)

// serveDNS must run in the function's network.
func (s *Session) serveDNS() error {
	packets, err := net.ListenPacket("udp4", nameServer)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { packets.Close() })
	streams, err := net.Listen("tcp4", nameServer)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { streams.Close() })
	go func() {
		for {
			query := make([]byte, udpBytes)
			n, from, err := packets.ReadFrom(query)
			if err != nil {
				return
			}
			s.lookUp(func() { _, _ = packets.WriteTo(s.answer(query[:n], udpBytes), from) }) // the resolver asks again
		}
	}()
	go func() {
		for conn, err := streams.Accept(); err == nil; conn, err = streams.Accept() {
			s.lookUp(func() { s.answerStream(conn) })
		}
	}()
	return nil
}

// lookUp runs f in the background, once few enough others do.
func (s *Session) lookUp(f func()) {
	s.lookups <- struct{}{}
	go func() {
		f()
		<-s.lookups
	}()
}

// answerStream is for the resolver that was told that an answer does not fit in a packet.
func (s *Session) answerStream(conn net.Conn) {
	defer conn.Close()
	var size uint16
	for conn.SetDeadline(time.Now().Add(lookupTimeout+time.Second)) == nil && binary.Read(conn, binary.BigEndian, &size) == nil {
		query := make([]byte, size)
		if _, err := io.ReadFull(conn, query); err != nil {
			return
		}
		answer := s.answer(query, 1<<16-1)
		if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)); err != nil {
			return
		}
	}
}

// answer returns nothing for what is no query.
func (s *Session) answer(query []byte, most int) []byte {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil {
		return nil
	}
	question, err := parser.Question()
	if err != nil {
		return nil
	}
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: header.ID, Response: true, RecursionDesired: header.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	var records []dnsmessage.ResourceBody
	records, reply.RCode = s.resolve(strings.ToLower(strings.TrimSuffix(question.Name.String(), ".")), question.Type)
	for _, record := range records {
		reply.Answers = append(reply.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: ttlSeconds}, Body: record})
	}
	packed, err := reply.Pack()
	if err != nil || len(packed) > most {
		if reply.Answers, reply.Truncated = nil, err == nil; err != nil {
			reply.RCode = dnsmessage.RCodeServerFailure
		}
		packed, _ = reply.Pack() // the question has been parsed
	}
	return packed
}

// resolve passes on no name that the manifest does not allow, so that none can carry data out.
func (s *Session) resolve(name string, kind dnsmessage.Type) ([]dnsmessage.ResourceBody, dnsmessage.RCode) {
	host := name
	for kind != dnsmessage.TypeA && strings.HasPrefix(host, "_") && strings.Contains(host, ".") { // as in _mongodb._tcp.example.com
		_, host, _ = strings.Cut(host, ".")
	}
	if callee, isCall := manifest.Callee(host); isCall && !s.config.Caller.MayCall(callee) {
		s.sayOnce(fmt.Sprintf("the server looked up %q, but calls does not list %s", host, callee))
		return nil, dnsmessage.RCodeNameError
	} else if isCall && kind != dnsmessage.TypeA {
		return nil, dnsmessage.RCodeSuccess // no resolver outside knows of it
	}
	if len(portsOf(s.config.Allowed, host)) == 0 || !hostName.MatchString(name) {
		if kind == dnsmessage.TypeA && strings.Contains(name, ".") {
			s.sayOnce(fmt.Sprintf("the server looked up %q, which allow_hosts does not list", name))
		}
		return nil, dnsmessage.RCodeNameError
	}
	ctx, cancel := context.WithTimeout(s.ctx, lookupTimeout)
	defer cancel()
	records, err := s.records(ctx, name, kind)
	lookup := name
	if kind != dnsmessage.TypeA {
		lookup += " (" + strings.TrimPrefix(kind.String(), "Type") + ")"
	}
	failure, _ := errors.AsType[*net.DNSError](err)
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		return nil, dnsmessage.RCodeNotImplemented
	case failure != nil && failure.IsNotFound && kind != dnsmessage.TypeA:
		s.note(lookup, reads.NoSuchName)
		return nil, dnsmessage.RCodeSuccess // the name may have records of other kinds
	case failure != nil && failure.IsNotFound:
		s.note(lookup, reads.NoSuchName)
		return nil, dnsmessage.RCodeNameError
	case err != nil:
		s.note(lookup, reads.LookupFailed)
		return nil, dnsmessage.RCodeServerFailure
	}
	return records, dnsmessage.RCodeSuccess
}

// records gives a host the address of its route, and asks the node's resolver for all else.
func (s *Session) records(ctx context.Context, name string, kind dnsmessage.Type) (records []dnsmessage.ResourceBody, err error) {
	resolver := s.relay.Resolver
	switch kind {
	case dnsmessage.TypeA:
		address, err := s.addressOf(ctx, name)
		if err != nil {
			return nil, err
		}
		records = append(records, &dnsmessage.AResource{A: address.As4()})
	case dnsmessage.TypeAAAA, dnsmessage.TypeCNAME, typeHTTPS: // a route is IPv4, under the name that was asked for
	case dnsmessage.TypeSRV:
		var found []*net.SRV
		_, found, err = resolver.LookupSRV(ctx, "", "", name)
		for _, srv := range found {
			target, _ := dnsmessage.NewName(srv.Target) // the resolver has checked it
			records = append(records, &dnsmessage.SRVResource{Priority: srv.Priority, Weight: srv.Weight, Port: srv.Port, Target: target})
		}
	case dnsmessage.TypeMX:
		var found []*net.MX
		found, err = resolver.LookupMX(ctx, name)
		for _, mx := range found {
			target, _ := dnsmessage.NewName(mx.Host)
			records = append(records, &dnsmessage.MXResource{Pref: mx.Pref, MX: target})
		}
	case dnsmessage.TypeTXT:
		var found []string
		found, err = resolver.LookupTXT(ctx, name)
		for _, text := range found {
			const mostBytes = 255 // in one string
			record := &dnsmessage.TXTResource{}
			for ; len(text) > mostBytes; text = text[mostBytes:] {
				record.TXT = append(record.TXT, text[:mostBytes])
			}
			record.TXT = append(record.TXT, text)
			records = append(records, record)
		}
	default:
		err = errors.ErrUnsupported
	}
	return records, err
}
