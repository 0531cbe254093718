package fencing

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// The commands of testdata/*.txt:
//
//	new commands=(off,confirm) [patience=DURATION]
//	supply [minted=N] [quota=N] [held=N] [room=N] [wanted=N]
//	probe [rounds=N] [each=DURATION] [reporting=N]    of 10 members, with a line for each suspect:
//	    NODE RIGHTS [incarnation=N] [peer=R] [gateway=R] [witness=R]... [reached-by=NODE] [etcd=WHY]
//	done node=NODE
//	heard node=NODE
//
// A command's time is when it would start.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var f *Fencer
		var now time.Duration
		var supply Supply
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			switch d.Cmd {
			case "new":
				var commands []string
				patience := DefaultPatience
				d.MaybeScanArgs(t, "patience", &patience)
				d.MaybeScanArgs(t, "commands", &commands)
				given := strings.Join(commands, " ")
				f, now = &Fencer{Patience: patience, CanPowerOff: strings.Contains(given, "off"), CanConfirm: strings.Contains(given, "confirm")}, 0
			case "supply":
				for key, field := range map[string]*int{"minted": &supply.Minted, "quota": &supply.Quota, "held": &supply.Held, "room": &supply.Room, "wanted": &supply.Wanted} {
					d.MaybeScanArgs(t, key, field)
				}
				fmt.Fprintf(&out, "stranded %d, shortage %d\n", supply.Stranded(), supply.Shortage())
			case "probe":
				rounds, each := 5, time.Second
				d.MaybeScanArgs(t, "rounds", &rounds)
				d.MaybeScanArgs(t, "each", &each)
				reach := Reach{Reporting: 9, Members: 10}
				d.MaybeScanArgs(t, "reporting", &reach.Reporting)
				for range rounds {
					now += each
					for _, decision := range f.Review(now-each, now, reach, map[string]Supply{"f": supply}, parseSuspects(d.Input)) {
						at := now
						if decision.Action == PowerOff {
							at += LastLook
						}
						fmt.Fprintln(&out, strings.TrimSpace(fmt.Sprint(at, ": ", decision.Action, " ", decision.Node, " ", decision.Reason)))
					}
				}
			case "done":
				var node string
				d.ScanArgs(t, "node", &node)
				f.Done(now, node)
			case "heard":
				var node string
				d.ScanArgs(t, "node", &node)
				f.Heard(node)
			default:
				d.Fatalf(t, "unknown command")
			}
			return out.String()
		})
	})
}

func parseSuspects(input string) (suspects []Suspect) {
	replies := map[string]Reply{"silent": Silent, "refused": Refused, "answered": Answered, "unseen": Unseen}
	for line := range strings.Lines(input) {
		fields := strings.Fields(line)
		rights, _ := strconv.Atoi(fields[1])
		s := Suspect{Node: fields[0], Rights: map[string]int{"f": rights}}
		for _, field := range fields[2:] {
			switch key, value, _ := strings.Cut(field, "="); key {
			case "incarnation":
				s.Incarnation, _ = strconv.ParseInt(value, 10, 64)
			case "peer":
				s.Peer = replies[value]
			case "gateway":
				s.Gateway = replies[value]
			case "witness":
				s.Witnesses = append(s.Witnesses, replies[value])
			case "reached-by":
				s.ReachedBy = value
			case "etcd":
				s.EtcdNeeds = value
			}
		}
		suspects = append(suspects, s)
	}
	return suspects
}
