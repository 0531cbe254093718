package load

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"
)

// This file is the least of a TLS 1.3 client (RFC 8446) that has a node do all that a browser has it do. It protects
// nothing: all browsers of a process offer the same keys, and the node's certificate and signature go unchecked.

// The types of records, handshake messages and extensions.
const (
	recordCipherSpec, recordAlert, recordHandshake, recordData = 20, 21, 22, 23
	messageClientHello, messageServerHello                     = 1, 2
	messageExtensions, messageFinished                         = 8, 20
	extServerName, extGroups, extSignatures, extALPN           = 0, 10, 13, 16
	extVersions, extResumption, extKeyShare                    = 43, 45, 51

	recordHeadBytes, messageHeadBytes, randomBytes, tagBytes = 5, 4, 32, 16
)

var errNotTLS = errors.New("the node does not speak HTTP/2 in TLS 1.3 with X25519MLKEM768")

// An offer is a hello, and the keys whose public halves it has.
type offer struct {
	kem   *mlkem.DecapsulationKey768
	curve *ecdh.PrivateKey
	hello []byte
}

var browsersOffer = sync.OnceValue(func() (o offer) {
	o.kem, _ = mlkem.GenerateKey768() // the system's randomness cannot fail
	o.curve, _ = ecdh.X25519().GenerateKey(rand.Reader)
	b16 := func(numbers ...uint16) (b []byte) {
		for _, n := range numbers {
			b = binary.BigEndian.AppendUint16(b, n)
		}
		return b
	}
	sized := func(parts ...[]byte) []byte { b := slices.Concat(parts...); return append(b16(uint16(len(b))), b...) }
	hybrid, plain, point := b16(uint16(tls.X25519MLKEM768)), b16(uint16(tls.X25519)), o.curve.PublicKey().Bytes()
	body := sized(
		b16(tls.VersionTLS12), make([]byte, randomBytes), []byte{randomBytes}, make([]byte, randomBytes), sized(b16(tls.TLS_AES_128_GCM_SHA256)), []byte{1, 0},
		sized(
			b16(extServerName), sized(sized([]byte{0}, sized([]byte("localhost")))),
			b16(extGroups), sized(sized(hybrid, plain, b16(uint16(tls.CurveP256)))),
			b16(extSignatures), sized(sized(b16(uint16(tls.ECDSAWithP256AndSHA256), uint16(tls.PSSWithSHA256)))),
			b16(extALPN), sized(sized([]byte("\x02h2\x08http/1.1"))),
			b16(extVersions), sized([]byte{2}, b16(tls.VersionTLS13)),
			b16(extResumption), sized([]byte{1, 1}), // so that the node makes a ticket
			b16(extKeyShare), sized(sized(hybrid, sized(o.kem.EncapsulationKey().Bytes(), point), plain, sized(point))),
		),
	)
	o.hello = append([]byte{messageClientHello, 0}, body...)
	return o
})

// A direction is the keys of one side's records.
type direction struct {
	secret []byte
	aead   cipher.AEAD
	iv     [12]byte
	next   uint64
}

func expand(secret []byte, label string, context []byte, length int) []byte {
	info := append([]byte{0, byte(length), byte(len("tls13 ") + len(label))}, "tls13 "...)
	info = append(append(append(info, label...), byte(len(context))), context...)
	key, _ := hkdf.Expand(sha256.New, secret, string(info), length) // fails only for great lengths
	return key
}

// advance takes the key schedule to its next stage.
func advance(secret, input []byte) []byte {
	salt := secret
	if nothing := sha256.Sum256(nil); secret != nil {
		salt = expand(secret, "derived", nothing[:], sha256.Size)
	}
	next, _ := hkdf.Extract(sha256.New, input, salt) // fails only in FIPS mode
	return next
}

var noInput, earlySecret = make([]byte, sha256.Size), advance(nil, make([]byte, sha256.Size))

func newDirection(stage []byte, label string, transcript [sha256.Size]byte) direction {
	secret := expand(stage, label, transcript[:], sha256.Size)
	block, _ := aes.NewCipher(expand(secret, "key", nil, 16)) // both fail only for other sizes
	aead, _ := cipher.NewGCM(block)
	return direction{secret: secret, aead: aead, iv: [12]byte(expand(secret, "iv", nil, 12))}
}

func (d *direction) nonce() []byte {
	nonce := d.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^d.next)
	d.next++
	return nonce[:]
}

func (d *direction) finished(transcript [sha256.Size]byte) []byte {
	mac := hmac.New(sha256.New, expand(d.secret, "finished", nil, sha256.Size))
	mac.Write(transcript[:])
	return mac.Sum([]byte{messageFinished, 0, 0, sha256.Size})
}

func appendRecordHead(dst []byte, kind byte, size int) []byte {
	return append(dst, kind, 3, 3, byte(size>>8), byte(size))
}

// seal appends the records that carry plain.
func (d *direction) seal(dst []byte, kind byte, plain []byte) []byte {
	for part := range slices.Chunk(plain, 16<<10) {
		dst = slices.Grow(appendRecordHead(dst, recordData, len(part)+1+tagBytes), len(part)+1+tagBytes)
		dst = d.aead.Seal(dst, d.nonce(), append(append(dst[len(dst):], part...), kind), slices.Clone(dst[len(dst)-recordHeadBytes:]))
	}
	return dst
}

// A secrecy is a line's state in TLS.
type secrecy struct {
	in, out    direction
	stage      []byte // of the key schedule
	transcript []byte // nil once it has shaken hands
	taken      int    // of that, the bytes of whole messages
	torn       []byte // the start of a record
}

func (s *secrecy) appendHello(dst []byte) []byte {
	s.transcript = append(make([]byte, 0, 4<<10), browsersOffer().hello...)
	rand.Read(s.transcript[messageHeadBytes+2:][:randomBytes])
	s.taken = len(s.transcript)
	return append(appendRecordHead(dst, recordHandshake, s.taken), s.transcript...)
}

// take opens the records that have come, in place. It appends their data to plain, and returns what must be sent if the handshake has ended.
func (s *secrecy) take(plain, came []byte) (_, reply []byte, err error) {
	if len(s.torn) > 0 {
		came = append(s.torn, came...)
	}
	for err == nil && len(came) >= recordHeadBytes {
		end := recordHeadBytes + int(binary.BigEndian.Uint16(came[3:]))
		if end > len(came) {
			break
		}
		kind, body := came[0], came[recordHeadBytes:end]
		if kind == recordData && s.in.aead != nil {
			if body, err = s.in.aead.Open(body[:0], s.in.nonce(), body, came[:recordHeadBytes]); err != nil || len(body) == 0 {
				return plain, reply, errNotTLS
			}
			kind, body = body[len(body)-1], body[:len(body)-1]
		}
		switch came = came[end:]; {
		case kind == recordData && s.transcript == nil:
			plain = append(plain, body...)
		case kind == recordHandshake && s.transcript != nil:
			reply, err = s.takeMessages(body)
		case kind == recordAlert && len(body) == 2 && body[1] == 0:
			err = io.EOF
		case kind == recordAlert && len(body) == 2:
			err = tls.AlertError(body[1])
		case kind != recordCipherSpec && kind != recordHandshake: // which is a ticket
			err = errNotTLS
		}
	}
	s.torn = slices.Clone(came)
	return plain, reply, err
}

func (s *secrecy) takeMessages(more []byte) (reply []byte, err error) {
	if s.transcript = append(s.transcript, more...); len(s.transcript) > maxResponseBytes {
		return nil, errNotTLS
	}
	for err == nil {
		var kind uint8
		var body cryptobyte.String
		rest, began := cryptobyte.String(s.transcript[s.taken:]), s.taken
		if !rest.ReadUint8(&kind) || !rest.ReadUint24LengthPrefixed(&body) {
			break
		}
		switch s.taken += messageHeadBytes + len(body); {
		case (kind == messageServerHello) != (s.stage == nil), kind == messageExtensions && !bytes.Contains(body, []byte("\x02h2")):
			err = errNotTLS
		case kind == messageServerHello:
			err = s.agree(body)
		case kind == messageFinished:
			if !hmac.Equal(s.transcript[began:s.taken], s.in.finished(sha256.Sum256(s.transcript[:began]))) {
				return nil, errNotTLS
			}
			all, master := sha256.Sum256(s.transcript[:s.taken]), advance(s.stage, noInput)
			reply = s.out.seal(append(appendRecordHead(nil, recordCipherSpec, 1), 1), recordHandshake, s.out.finished(all))
			s.in, s.out, s.transcript = newDirection(master, "s ap traffic", all), newDirection(master, "c ap traffic", all), nil
			return reply, nil
		}
	}
	return nil, err
}

// agree takes the node's hello.
func (s *secrecy) agree(hello cryptobyte.String) error {
	var session, extensions, share cryptobyte.String
	ok := hello.Skip(2+randomBytes) && hello.ReadUint8LengthPrefixed(&session) && hello.Skip(3) && hello.ReadUint16LengthPrefixed(&extensions)
	for kind := uint16(0); ok && kind != extKeyShare; {
		ok = extensions.ReadUint16(&kind) && extensions.ReadUint16LengthPrefixed(&share)
	}
	var sealed []byte
	if !ok || !share.Skip(4) || !share.ReadBytes(&sealed, mlkem.CiphertextSize768) {
		return errNotTLS
	}
	o := browsersOffer()
	point, err := ecdh.X25519().NewPublicKey(share)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotTLS, err)
	}
	first, kemErr := o.kem.Decapsulate(sealed)
	second, curveErr := o.curve.ECDH(point)
	s.stage = advance(earlySecret, append(first, second...))
	hellos := sha256.Sum256(s.transcript[:s.taken])
	s.in, s.out = newDirection(s.stage, "s hs traffic", hellos), newDirection(s.stage, "c hs traffic", hellos)
	return errors.Join(kemErr, curveErr)
}
