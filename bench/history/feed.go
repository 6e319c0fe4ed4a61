package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log"
	"net"
	"strconv"
	"time"
)

const pagePostings = 10_000

// readFeed reads from one time up to another, and then again from the oldest, and counts the postings.
// It only skips over their fields, since a Redis library would make the reader the bottleneck.
func readFeed(ctx context.Context, address string, from, oldest, newest int64) (count int) {
	conn, err := net.Dial("tcp", address)
	check(err)
	defer conn.Close()
	in, began := bufio.NewReaderSize(conn, 1<<20), time.Now()
	at, number := from, int64(0)
	for ctx.Err() == nil {
		if at >= newest {
			at, number = oldest, 0
		}
		_, err := fmt.Fprintf(conn, "XREAD COUNT %d STREAMS postings %d-%d\r\n", pagePostings, at, number)
		check(err)
		length(in) // of the streams
		length(in) // of the one stream's pair
		skip(in)   // its name
		for range length(in) {
			length(in) // of the cursor and the fields
			length(in) // of the cursor
			previous := number
			if at, number = parseCursor(line(in)); previous != 0 && number != previous+1 {
				log.Fatalf("posting %d follows %d", number, previous)
			}
			for range length(in) {
				skip(in)
			}
			count++
		}
		time.Sleep(time.Until(began.Add(time.Duration(float64(count) / *readerRate * float64(time.Second)))))
	}
	return count
}

func line(in *bufio.Reader) []byte {
	text, err := in.ReadSlice('\n')
	check(err)
	return text[:len(text)-2]
}

// length reads the head of an array or a string.
func length(in *bufio.Reader) (n int) {
	head := line(in)
	if head[0] != '*' && head[0] != '$' || head[1] == '-' {
		log.Fatalf("the feed gave %q", head)
	}
	for _, digit := range head[1:] {
		n = 10*n + int(digit-'0')
	}
	return n
}

func skip(in *bufio.Reader) {
	_, err := in.Discard(length(in) + 2)
	check(err)
}

func parseCursor(text []byte) (milliseconds, number int64) {
	before, after, _ := bytes.Cut(text, []byte("-"))
	milliseconds, err := strconv.ParseInt(string(before), 10, 64)
	check(err)
	number, err = strconv.ParseInt(string(after), 10, 64)
	check(err)
	return milliseconds, number
}
