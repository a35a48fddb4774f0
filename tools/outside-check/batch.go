// The batched protocol, from docs/reference/batched-protocol.md. The SDK would retry, and so hide the copies that
// the check must see. A return is spelled as HTTP would have, so the two must agree to the byte.

package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"
)

// Connection carries many calls at once.
type Connection struct {
	stream  io.ReadWriteCloser
	writing sync.Mutex

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan []byte // nil once it has broken
}

func newConnection(stream io.ReadWriteCloser) *Connection {
	c := &Connection{stream: stream, waiting: map[uint64]chan []byte{}}
	go c.read()
	return c
}

func (c *Connection) read() {
	for in := bufio.NewReader(c.stream); ; {
		var length uint32
		if binary.Read(in, binary.LittleEndian, &length) != nil {
			break
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(in, frame); err != nil {
			break
		}
		number, size := binary.Uvarint(frame)
		c.mu.Lock()
		caller := c.waiting[number]
		delete(c.waiting, number)
		c.mu.Unlock()
		if caller == nil {
			panic(fmt.Sprint("a return for no call: ", frame))
		}
		caller <- frame[size:]
	}
	c.stream.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, caller := range c.waiting {
		close(caller)
	}
	c.waiting = nil
}

func (c *Connection) isBroken() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting == nil
}

// exchange gives the answer's bytes, or nil if none came.
func (c *Connection) exchange(r Request, timeoutMs int) []byte {
	returned := make(chan []byte, 1)
	c.mu.Lock()
	if c.waiting == nil {
		c.mu.Unlock()
		return nil
	}
	c.last++
	c.waiting[c.last] = returned
	frame := binary.AppendUvarint(make([]byte, 4), c.last)
	c.mu.Unlock()
	frame = appendOperation(binary.AppendUvarint(frame, uint64(timeoutMs)), r)
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-4))

	defer time.AfterFunc(silenceMax, func() { c.stream.Close() }).Stop()
	c.writing.Lock()
	c.stream.Write(frame) // if this fails, so does the reader
	c.writing.Unlock()
	return <-returned
}

var operations = map[string]byte{"run": 0, "get": 1, "lookup": 2, "cancel": 3}

func appendOperation(frame []byte, r Request) []byte {
	text := func(s string) { frame = append(binary.AppendUvarint(frame, uint64(len(s))), s...) }
	frame = append(frame, operations[r.verb])
	switch r.verb {
	case "get":
		text(r.subject)
		return frame
	case "run":
		text(r.subject)
		text(string(must(json.Marshal(r.body))))
		if r.id == "" {
			return append(frame, 0)
		}
		frame = append(frame, 1)
	}
	text(r.id)
	return binary.AppendUvarint(append(frame, 1), uint64(unixMs(r.firstSent)))
}

var codes = []struct {
	name   string
	status int
}{
	{"bad_request", 400}, {"too_large", 413}, {"unknown_workflow", 404}, {"overloaded", 503},
	{"unavailable", 503}, {"timeout", 503}, {"id_expired", 410}, {"unauthenticated", 401},
	{"forbidden", 403}, {"id_reused", 422}, {"invalid_arguments", 400},
}

// readAnswer fills in a call's status and body.
func (call *Call) readAnswer(frame []byte) {
	in := bytes.NewBuffer(frame)
	number := func() uint64 { return must(binary.ReadUvarint(in)) }
	text := func() string { return string(in.Next(int(number()))) }
	quoted := func() []byte {
		var out bytes.Buffer
		encoder := json.NewEncoder(&out)
		encoder.SetEscapeHTML(false)
		try(encoder.Encode(text()))
		return bytes.TrimSpace(out.Bytes())
	}
	outcome := func() (int, string) {
		if number() == 0 {
			return 200, `{"status":"committed","result":` + text() + `}`
		}
		return 409, fmt.Sprintf(`{"status":"aborted","code":%s,"message":%s}`, quoted(), quoted())
	}
	call.Code, call.Body = 404, `{"code":"not_found"}`
	switch variant := number(); variant {
	case 0:
		call.Code, call.Body = outcome()
		call.Replayed = number() == 1
	case 2:
		if number() == 1 {
			call.Code, call.Body = 200, `{"value":`+text()+`}`
		}
	case 3:
		_, original := outcome()
		call.Code, call.Body = 422, `{"status":"refused","code":"id_reused","original":`+original+`}`
	case 4, 5:
		status, code := "refused", codes[number()]
		if variant == 5 {
			status, code.status = "unknown", 503
		}
		call.Code = code.status
		call.Body = fmt.Sprintf(`{"status":%q,"code":%q,"message":%s}`, status, code.name, quoted())
	}
}
