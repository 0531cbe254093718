package catalog

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// numbersPrefix is followed by a number, and holds the name of the node that last took it.
	numbersPrefix = root + "numbers/"
	// numbersBlock is how many numbers are given out before any higher one is.
	numbersBlock = 1024
)

// Number is one that no other member has, and stays the node's until it is removed. It holds once the node has registered.
func (c *Catalog) Number() int { return int(c.number.Load()) }

// chooseNumber returns what a registration must add to its transaction for Number to be true. That of a node that is no member is free.
func (c *Catalog) chooseNumber(ctx context.Context) (conditions []clientv3.Cmp, writes []clientv3.Op, err error) {
	memberNames := clientv3.OpGet(membersPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	response, err := c.send(ctx, nil, append(gets(numbersPrefix), memberNames), nil)
	if err != nil {
		return nil, nil, err
	}
	r, members := readingOf(response, numbersPrefix, membersPrefix), map[string]bool{}
	for _, record := range r.records[membersPrefix] {
		members[string(record.Key)] = true
	}
	var choices []int
	owners := map[int]string{}
	for _, record := range r.records[numbersPrefix] {
		number, _ := strconv.Atoi(strings.TrimPrefix(string(record.Key), numbersPrefix))
		if owners[number] = stringIn(record); owners[number] == c.self.Name {
			choices = append(choices, number)
		}
	}
	for number := 0; len(choices) == 0 || number%numbersBlock != 0; number++ {
		if !members[memberKey(owners[number])] {
			choices = append(choices, number)
		}
	}
	number := choices[rand.IntN(len(choices))] // so that nodes that join together seldom want the same
	c.number.Store(int64(number))
	key := numbersPrefix + strconv.Itoa(number)
	conditions = []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "<", r.revision+1)}
	if owners[number] == c.self.Name {
		return conditions, nil, nil
	}
	return append(conditions, clientv3.Compare(clientv3.ModRevision(memberKey(owners[number])), "=", 0)), []clientv3.Op{put(key, c.self.Name)}, nil
}
