package main

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"time"
)

// Times are nanoseconds on this process's monotonic clock.
var began = time.Now()

const never = math.MaxInt64

func now() int64 { return int64(time.Since(began)) }

func unixMs(at int64) int64 { return began.UnixMilli() + at/1e6 }

// Step is one access to a key. See workflows.js for the verbs.
type Step struct {
	Key    string `json:"key"`
	Verb   string `json:"verb"`
	Amount int64  `json:"amount,omitempty"`
	Hidden bool   `json:"hidden,omitempty"` // left out of the `keys` hint
}

func (s Step) isOnCounter() bool { return s.Verb == "add" || s.Verb == "take" || s.Verb == "count" }
func (s Step) writes() bool      { return s.Verb == "write" || s.Verb == "receipt" || s.Verb == "delete" }

// Value is what a key holds. The zero value stands for an absent key.
type Value struct {
	By  int     `json:"by"`
	N   int64   `json:"n"`
	Saw []Value `json:"saw"` // in a receipt, which so tells of a job whose answer was lost
}

// Job is one transaction, with every call that was made about it.
type Job struct {
	Number  int    `json:"job"` // from 1
	Steps   []Step `json:"steps"`
	Aborts  bool   `json:"aborts,omitempty"`
	Posts   bool   `json:"posts,omitempty"`   // emits an event and sets a timer
	Picky   bool   `json:"picky,omitempty"`   // the bad deployment's schema refuses it
	Fragile bool   `json:"fragile,omitempty"` // the bad deployment throws at it
	Spins   int    `json:"spins,omitempty"`   // makes it slow

	ID           string `json:"-"`
	FirstSent    int64  `json:"-"`
	IsDry        bool   `json:"-"`
	IsGuest      bool   `json:"-"` // its token may be refused
	IsBarred     bool   `json:"-"` // its token or its age must be
	Calls        []Call `json:"-"`
	TimerCancels []Call `json:"-"`
}

func (j *Job) receipt() Step {
	return Step{Key: fmt.Sprint("receipt/", j.Number), Verb: "receipt", Amount: 1}
}

// timerID is as in workflows.js. Some look like those that `tx.schedule` makes up.
func (j *Job) timerID() string {
	return fmt.Sprint("timer-", j.Number, []string{"", "-0123456789abcdef-0", "", "-0123456789abcdef-0-0123456789abcdef"}[j.Number/2%4])
}

// Call is one request and its answer. Code is the HTTP status, or 0 if no answer came.
type Call struct {
	Kind       string // run, dry-run, get, cancel, cancel-timer, lookup, or reuse (the id with other arguments)
	Worker     int
	Batched    bool
	Start, End int64
	Code       int
	Replayed   bool
	Body       string
}

type answer struct {
	Status, Would, Code, Message string
	Result                       []Value
	Value                        Value
	Original                     json.RawMessage
}

func (c Call) answer() (a answer) {
	_ = json.Unmarshal([]byte(c.Body), &a) // a malformed body is caught as one that saw nothing
	return a
}

func (c Call) isFinal() bool {
	return c.Code == 200 || c.Code == 409 || c.Kind == "get" && c.Code == 404
}

func (c Call) isExpired() bool { return c.Code == 410 }

// Delivery is one event as a consumer got it. Acked is 0 unless its acknowledgement was answered.
type Delivery struct {
	ID           string
	Job          int
	Asked, Acked int64
	Dropped      bool // no acknowledgement was sent, so it must come again
}

// Deploy is a change of code, with all of its tries.
type Deploy struct {
	Number     int
	IsBad      bool
	Start, End int64
}

// Rival is a deploy that succeeded, of code with a workflow that no other rival has.
type Rival struct{ Number, Workflow int }

// Books sums up an export of the accounts alone.
type Books struct{ Keys, Total int64 }

// Backup is one that succeeded. If it was restored, it has what the new cluster showed.
type Backup struct {
	File        string
	Start, End  int64
	Export      map[string]string
	Lookups     []Call // of each job's id
	Deliveries  []Delivery
	DeadLetters []string
}

// History is all that the clients saw. Jobs[i] has number i+1.
type History struct {
	Window         time.Duration // of ids, or 0
	Jobs           []*Job
	Deliveries     []Delivery
	Deploys        []Deploy
	Rivals         []Rival
	Books          []Books
	Backups        []Backup
	DeadLetters    [][]string // the ids in each listing
	ThreadSwitches int
	Export         map[string]string // taken last
}

func (h *History) save(path string) {
	file := must(os.Create(path))
	defer file.Close()
	out := bufio.NewWriter(file)
	try(gob.NewEncoder(out).Encode(h))
	try(out.Flush())
}

func loadHistory(path string) *History {
	file := must(os.Open(path))
	defer file.Close()
	h := new(History)
	try(gob.NewDecoder(bufio.NewReader(file)).Decode(h))
	return h
}
