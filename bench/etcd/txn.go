package main

import (
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// version is an account as a client last saw it.
type version struct{ balance, revision int64 }

// versions is indexed by account.
type versions []version

func (v versions) learn(a account, seen version) {
	if seen.revision > v[a].revision {
		v[a] = seen
	}
}

func (v versions) learnFrom(a account, answer *pb.ResponseOp) {
	record := answer.GetResponseRange().Kvs[0]
	balance, err := strconv.ParseInt(string(record.Value), 10, 64)
	if err != nil {
		panic(fmt.Sprintf("account %s holds %q", record.Key, record.Value))
	}
	v.learn(a, version{balance, record.ModRevision})
}

// deposit is the transfers to one payee, each from a different payer, that
// succeed or conflict together. Only a hot payee has more than one.
type deposit struct {
	transfers []*transfer
	// What will be so if it succeeds:
	posted   []bool
	balances map[account]int64
}

const postedMark, refusedMark = "posted", "refused"

// txn decides the transfers, provided that their ids are new and the accounts
// are still as known. Otherwise it reads them all, so that the next try needs
// no round trip of its own to do so.
func (d *deposit) txn(known versions) clientv3.Op {
	var ifs []clientv3.Cmp
	var thens, elses []clientv3.Op
	payee := d.transfers[0].to
	d.balances = map[account]int64{payee: known[payee].balance}
	for _, t := range d.transfers {
		balance, mark := known[t.from].balance, refusedMark
		if balance >= t.amount {
			balance, mark = balance-t.amount, postedMark
			d.balances[payee] += t.amount
		}
		d.balances[t.from], d.posted = balance, append(d.posted, mark == postedMark)
		id := idPrefix + t.id
		ifs = append(ifs, clientv3.Compare(clientv3.CreateRevision(id), "=", 0))
		thens = append(thens, clientv3.OpPut(id, fmt.Sprint(mark, " ", t.from, t.to, t.amount, balance)))
		elses = append(elses, clientv3.OpGet(id))
	}
	for _, a := range d.accounts() {
		key := a.key()
		ifs = append(ifs, clientv3.Compare(clientv3.ModRevision(key), "=", known[a].revision))
		thens = append(thens, clientv3.OpPut(key, strconv.FormatInt(d.balances[a], 10)))
		elses = append(elses, clientv3.OpGet(key))
	}
	// The payee is the likeliest to have changed, and etcd stops at the first test that fails.
	ifs[0], ifs[len(d.transfers)] = ifs[len(d.transfers)], ifs[0]
	return clientv3.OpTxn(ifs, thens, elses)
}

// accounts lists the payee, then the payers.
func (d *deposit) accounts() []account {
	all := []account{d.transfers[0].to}
	for _, t := range d.transfers {
		all = append(all, t.from)
	}
	return all
}

// settle learns from the answer to txn, reports each transfer that is decided,
// and returns the others.
func (d *deposit) settle(answer *pb.TxnResponse, revision int64, known versions, decided func(t *transfer, posted bool)) (again []*transfer) {
	for i, a := range d.accounts() {
		if answer.Succeeded {
			known.learn(a, version{d.balances[a], revision})
		} else {
			known.learnFrom(a, answer.Responses[len(d.transfers)+i])
		}
	}
	for i, t := range d.transfers {
		if answer.Succeeded {
			decided(t, d.posted[i])
		} else if first := answer.Responses[i].GetResponseRange().Kvs; len(first) > 0 {
			decided(t, strings.HasPrefix(string(first[0].Value), postedMark)) // by a try whose answer was lost
		} else {
			again = append(again, t)
		}
	}
	return again
}
