package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	// meetingNamespace holds the small files through which generators find and wait for each other.
	meetingNamespace = "lab-meeting"
	meetingFormat    = 2
	maxLetterBytes   = 1 << 30

	joinPoll = 100 * time.Millisecond
	// A part looks for a letter again after a twentieth of the time that it has waited, within these bounds.
	leastPoll, mostPoll = 10 * time.Millisecond, 250 * time.Millisecond
	// mostLead is how far ahead the start is set, so that every part has heard of it by then.
	mostLead     = 3 * time.Second
	leaveTimeout = 3 * time.Second
)

// meeting keeps the generators of one run in step. They talk only through the store.
// A lone generator has a meeting too, which writes nothing.
type meeting struct {
	r    *run
	conn target.Conn
	// run and secret are new for every run, and the same in all its parts.
	run    string
	secret uint64
	steps  int
}

// letter is a file in the meeting's namespace.
type letter[Body any] struct {
	Format int    `json:"format"`
	Body   Body   `json:"body"`
	Failed string `json:"failed,omitempty"`
}

// card is a generator's random name, and the hash of all the names that it has seen.
type card struct {
	Name string `json:"name"`
	Seen []byte `json:"seen"`
}

func (r *run) meet(ctx context.Context) (*meeting, error) {
	conn, err := r.Target.Connect(ctx, setUpConnections)
	if err != nil {
		return nil, err
	}
	m := &meeting{r: r, conn: conn}
	own := card{Name: rand.Text()}
	hash := hashOf(own.Name)
	if r.Parts > 1 {
		if hash, err = m.join(ctx, own); err != nil {
			conn.Close()
			return nil, fmt.Errorf("cannot find the other parts: %w", err)
		}
	}
	m.run, m.secret = fmt.Sprintf("lab-%x", hash[:5]), binary.BigEndian.Uint64(hash[8:])
	return m, nil
}

func hashOf(values ...any) []byte {
	encoded, _ := json.Marshal(values) // they are plain data
	hash := sha256.Sum256(encoded)
	return hash[:]
}

// join waits until every part's card shows the same hash of all their names, and returns it.
// A card left by an earlier run cannot show it, since it has never seen this generator's name.
func (m *meeting) join(ctx context.Context, own card) ([]byte, error) {
	r := m.r
	ctx, cancel := context.WithTimeout(ctx, r.MeetTimeout)
	defer cancel()
	if err := m.create(ctx); err != nil {
		return nil, err
	}
	// Only generators that would do the same thing meet.
	room := fmt.Sprintf("join/%x", hashOf(r.Meeting, r.workload, r.Load, r.Duration, r.FindMax, r.Ladder, r.Keep, r.Parts)[:8])
	r.Log.Info("waiting for the other parts", "parts", r.Parts, "room", room)
	for changed := true; ; {
		if changed {
			if err := write(ctx, m, m.own(room), letter[card]{Body: own}); err != nil {
				return nil, err
			}
		}
		cards, names := make([]card, r.Parts), make([]string, r.Parts)
		for part := range cards {
			var err error
			if cards[part], err = await[card](ctx, m, room, part); err != nil {
				return nil, err
			}
			names[part] = cards[part].Name
		}
		if names[r.Part] != own.Name {
			return nil, errors.New("another generator has taken this part; give runs that overlap different --run names")
		}
		seen := hashOf(names)
		if !slices.ContainsFunc(cards, func(c card) bool { return !bytes.Equal(c.Seen, seen) }) {
			return seen, nil
		}
		changed, own.Seen = !bytes.Equal(own.Seen, seen), seen
		if !changed && !sleep(ctx, joinPoll) {
			return nil, ctx.Err()
		}
	}
}

// exchange gives a value to all generators, and returns theirs once each has given one.
func exchange[Body any](ctx context.Context, m *meeting, own Body) ([]Body, error) {
	all := make([]Body, m.r.Parts)
	if m.r.Parts == 1 {
		return []Body{own}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, m.r.MeetTimeout)
	defer cancel()
	room := m.nextRoom()
	err := write(ctx, m, m.own(room), letter[Body]{Body: own})
	for part := 0; err == nil && part < len(all); part++ {
		all[part], err = await[Body](ctx, m, room, part)
	}
	return all, err
}

// wait returns once every generator has called it.
func (m *meeting) wait(ctx context.Context) error {
	_, err := exchange(ctx, m, struct{}{})
	return err
}

// deal gives each generator a value of its own, and returns those that they have given to this one.
func deal[Body any](ctx context.Context, m *meeting, values []Body) ([]Body, error) {
	if m.r.Parts == 1 {
		return values, nil
	}
	room := func(to int) string { return fmt.Sprintf("%s/%d-to-%d", m.run, m.steps, to) }
	for to, value := range values {
		if err := write(ctx, m, m.own(room(to)), letter[Body]{Body: value}); err != nil {
			return nil, err
		}
	}
	inbox, all := room(m.r.Part), make([]Body, m.r.Parts)
	err := m.wait(ctx)
	for part := 0; err == nil && part < len(all); part++ {
		all[part], err = await[Body](ctx, m, inbox, part)
	}
	return all, err
}

// awaitStart returns at the same moment in every generator, as far as their clocks agree. One whose clock is far
// behind does not hold back for longer than the lead.
func (m *meeting) awaitStart(ctx context.Context, duration time.Duration) error {
	if m.r.Parts == 1 {
		return nil
	}
	lead := min(duration/5, mostLead)
	ready, err := exchange(ctx, m, time.Now())
	if err == nil {
		sleep(ctx, min(time.Until(slices.MaxFunc(ready, time.Time.Compare).Add(lead)), lead))
	}
	return err
}

// leave tells the others, if the store still answers, not to wait for this generator.
func (m *meeting) leave(ctx context.Context, cause error) {
	if m.r.Parts > 1 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		_ = write(ctx, m, m.own(m.nextRoom()), letter[any]{Failed: cause.Error()})
	}
}

func (m *meeting) nextRoom() string {
	m.steps++
	return fmt.Sprintf("%s/%d", m.run, m.steps)
}

// own returns the path of this generator's letter in a room.
func (m *meeting) own(room string) string { return fmt.Sprint(room, "/", m.r.Part) }

func write[Body any](ctx context.Context, m *meeting, path string, l letter[Body]) error {
	l.Format = meetingFormat
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	change := target.Change{Path: path, Data: bytes.NewReader(data), Size: int64(len(data)), Label: "letter"}
	return m.r.persist(ctx, change.Size, func(ctx context.Context) error {
		_, err := m.conn.Commit(ctx, &target.Commit{Namespace: meetingNamespace, Changes: []target.Change{change}})
		return err
	})
}

// await returns a part's letter once it is there.
func await[Body any](ctx context.Context, m *meeting, room string, part int) (Body, error) {
	path, start := fmt.Sprint(room, "/", part), time.Now()
	l, err := read[Body](ctx, m, path)
	for errs.Is(err, errs.NotFound) && sleep(ctx, min(max(time.Since(start)/20, leastPoll), mostPoll)) {
		l, err = read[Body](ctx, m, path)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("no word from part %d: %w", part, cmp.Or(ctx.Err(), err))
	case l.Failed != "":
		err = fmt.Errorf("part %d has failed: %s", part, l.Failed)
	}
	return l.Body, err
}

func read[Body any](ctx context.Context, m *meeting, path string) (l letter[Body], err error) {
	var data []byte
	err = m.r.persist(ctx, 0, func(ctx context.Context) error {
		file, err := m.conn.Read(ctx, target.Read{Namespace: meetingNamespace, Path: path})
		if err != nil {
			return err
		}
		defer file.Body.Close()
		data, err = io.ReadAll(io.LimitReader(file.Body, maxLetterBytes))
		return err
	})
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	if err == nil && l.Format != meetingFormat {
		err = fmt.Errorf("%s is in format %d, and this program reads %d", path, l.Format, meetingFormat)
	}
	return l, err
}

// create makes the meeting's namespace, unless it is there.
func (m *meeting) create(ctx context.Context) error {
	return m.r.persist(ctx, 0, func(ctx context.Context) error { return m.conn.Create(ctx, meetingNamespace, target.Settings{}) })
}
