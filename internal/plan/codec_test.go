package plan

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

func TestMessageWithABrokenLetterIsStillRead(t *testing.T) {
	sent := &Message{Report: &Report{Functions: []NodeReport{{Refusal: "Сервис"[:3]}, {Local: Local{Function: "other"}}}}}
	if got, err := Decode(Encode(sent)); err != nil || got.Report.Functions[1].Function != "other" {
		t.Errorf("got %v, %v", got, err)
	}
}

// numbered returns an order from which its number can be told.
func numbered(n int) *Message {
	order := Order{Function: "f", Instances: n, Outlook: Outlook{FleetReady: n / 7}}
	if n%3 == 0 {
		order.Give = map[string]int{"b": n}
	}
	return &Message{Orders: &Orders{Functions: []Order{order}}}
}

func isPacked(payload []byte) bool { return Table(payload[0]) < tables }

func TestFaultsOfALinkCostOnlyTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	codecs := [2]*Codec{NewCodec(0), NewCodec(0)}
	var toward [2][][]byte
	read := map[int]int{}
	deliver := func(to, at int) {
		payload := toward[to][at]
		toward[to] = append(toward[to][:at], toward[to][at+1:]...)
		m, answer, err := codecs[to].Decode("other", payload)
		switch {
		case err != nil:
			t.Fatal(err)
		case answer != nil:
			toward[1-to] = append(toward[1-to], answer)
		case m != nil && m.Orders != nil:
			n := m.Orders.Functions[0].Instances
			if read[n]++; !reflect.DeepEqual(m, numbered(n)) {
				t.Fatalf("order %d was read as %+v", n, m.Orders)
			}
		}
	}
	const rounds, calmEvery = 20_000, 50
	packed := 0
	for n := 1; n <= rounds; n++ {
		toward[0] = append(toward[0], codecs[1].Encode("other", &Message{Report: &Report{}}))
		payload := codecs[0].Encode("other", numbered(n))
		if toward[1] = append(toward[1], payload); isPacked(payload) {
			packed++
		}
		if n%calmEvery == 0 {
			for len(toward[0])+len(toward[1]) > 0 {
				for to := range toward {
					for len(toward[to]) > 0 {
						deliver(to, 0)
					}
				}
			}
			if read[n] != 1 {
				t.Fatalf("with the link whole again, order %d was read %d times", n, read[n])
			}
			continue
		}
		for to := range toward {
			for len(toward[to]) > random.IntN(3) {
				switch fault := random.IntN(100); {
				case fault < 5:
					toward[to] = toward[to][1:]
				case fault < 10:
					toward[to] = append(toward[to], toward[to][0])
				case fault < 15:
					deliver(to, len(toward[to])-1)
				case fault < 16:
					codecs[to] = NewCodec(random.Uint32())
				default:
					deliver(to, 0)
				}
			}
		}
	}
	if packed < rounds*9/10 || len(read) < rounds/2 {
		t.Errorf("of %d orders, %d were packed and %d read", rounds, packed, len(read))
	}
}

func TestOnlyNodesOfOneLayoutPack(t *testing.T) {
	report := &Message{Report: &Report{}}
	released, _ := cbor.Marshal(report)
	c := NewCodec(0)
	for _, step := range []struct {
		peer    string
		payload []byte // from it
		packs   bool
	}{
		{"a node that tells of no layout", released, false},
		{"the same after its upgrade", Encode(report), true},
		{"a node with other fields", marshal(&named{Message: *report, Layout: layout + 1}), false},
		{"an equal node", Encode(report), true},
		{"the same after its rollback", released, false},
	} {
		if m, _, err := c.Decode("peer", step.payload); err != nil || m.Report == nil {
			t.Fatalf("%s was read as %v, %v", step.peer, m, err)
		}
		payload := c.Encode("peer", numbered(3))
		if m, err := Decode(payload); isPacked(payload) != step.packs || !step.packs && !reflect.DeepEqual(m, numbered(3)) {
			t.Errorf("%s was sent %x, which it reads as %v, %v", step.peer, payload, m, err)
		}
	}
}

func TestPackedMessageForAnotherLayoutIsSentAgainByName(t *testing.T) {
	sender, receiver := NewCodec(0), NewCodec(0)
	sender.Decode("receiver", Encode(&Message{}))
	payload := sender.Encode("receiver", numbered(3))
	defer func(was uint32) { layout = was }(layout)
	layout++ // the receiver has restarted as another version
	_, answer, _ := receiver.Decode("sender", payload)
	layout--
	_, again, _ := sender.Decode("receiver", answer)
	if m, err := Decode(again); !reflect.DeepEqual(m, numbered(3)) {
		t.Errorf("got %v, %v", m, err)
	}
}
