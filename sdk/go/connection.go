// One stream in the batched protocol, with any number of calls in flight.
//
// Each call is sent once and ends once: with its return, or with an error after which it may
// have arrived. The calls that are made during one write leave in the next, so none waits for a
// batch to fill.

package leaseflow

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// A worker answers every call in time, so a stream that stays silent for this long after one
// expired is dead, whatever TCP thinks.
const silenceMax = time.Second

type connection struct {
	hasUnsent chan struct{}
	closed    chan struct{}
	// reason is set before closed is closed.
	reason error
	once   sync.Once
	// token is the one that opened it, which it keeps.
	token string
	// cluster is its worker's.
	cluster string

	mutex      sync.Mutex
	nextNumber uint64
	waiting    map[uint64]chan answer
	unsent     []byte
	silence    *time.Timer
}

func newConnection(life context.Context, stream io.ReadWriteCloser) *connection {
	c := &connection{
		hasUnsent: make(chan struct{}, 1),
		closed:    make(chan struct{}),
		waiting:   map[uint64]chan answer{},
	}
	go func() { c.close(c.read(stream)) }()
	go func() { c.close(c.write(stream)) }()
	go func() {
		select {
		case <-life.Done():
		case <-c.closed:
		}
		c.close(life.Err())
		stream.Close()
	}()
	return c
}

func (c *connection) isOpen() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.closed:
		return false
	default:
		return true
	}
}

func (c *connection) close(reason error) {
	c.once.Do(func() {
		c.reason = reason
		close(c.closed)
	})
}

func (c *connection) call(ctx context.Context, r *request, timeout time.Duration) (answer, error) {
	answered := make(chan answer, 1)
	c.mutex.Lock()
	number := c.nextNumber
	c.nextNumber++
	c.waiting[number] = answered
	c.unsent = appendCall(c.unsent, number, toldMs(timeout), r)
	c.mutex.Unlock()
	select {
	case c.hasUnsent <- struct{}{}:
	default:
	}

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	var err error
	select {
	case a := <-answered:
		return a, nil
	case <-c.closed:
		err = c.reason
	case <-timer.C:
		err = context.DeadlineExceeded
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isWaiting := c.waiting[number]; !isWaiting {
		return <-answered, nil
	}
	delete(c.waiting, number)
	if err == context.DeadlineExceeded && c.silence == nil {
		c.silence = time.AfterFunc(silenceMax, func() { c.close(errors.New("it stopped answering")) })
	}
	return answer{}, err
}

func (c *connection) write(stream io.Writer) error {
	var sending []byte
	for {
		select {
		case <-c.hasUnsent:
		case <-c.closed:
			return nil
		}
		c.mutex.Lock()
		sending, c.unsent = c.unsent, sending[:0]
		c.mutex.Unlock()
		if _, err := stream.Write(sending); err != nil {
			return err
		}
	}
}

func (c *connection) read(stream io.Reader) error {
	buffered := bufio.NewReaderSize(stream, 64<<10)
	for {
		number, a, err := readReturn(buffered)
		if errors.Is(err, io.EOF) {
			return errors.New("it closed the connection")
		} else if err != nil {
			return err
		}
		c.mutex.Lock()
		if answered, isWaiting := c.waiting[number]; isWaiting {
			delete(c.waiting, number)
			answered <- a
		}
		if c.silence != nil {
			c.silence.Stop()
			c.silence = nil
		}
		c.mutex.Unlock()
	}
}
