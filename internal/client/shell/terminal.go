package shell

import (
	"bufio"
	"context"
	"io"
	"os"

	"golang.org/x/term"
)

// A terminal is where commands come from: a person, with editing and history, or a pipe.
type terminal struct {
	interactive bool
	out         io.Writer
	readLine    func() (string, error)
	interrupts  chan struct{}
	close       func()
}

func openTerminal(in io.Reader, out io.Writer) (*terminal, error) {
	file, _ := in.(*os.File)
	if file == nil || !term.IsTerminal(int(file.Fd())) {
		lines := bufio.NewReader(in)
		return &terminal{out: out, close: func() {}, readLine: func() (string, error) {
			line, err := lines.ReadString('\n')
			if line != "" {
				err = nil
			}
			return line, err
		}}, nil
	}
	fd := int(file.Fd())
	before, err := term.MakeRaw(fd)
	if err != nil {
		return nil, err
	}
	keys := keyboard{typed: make(chan byte, 64<<10), Writer: out}
	editor := term.NewTerminal(keys, "rowlock> ")
	if width, height, err := term.GetSize(fd); err == nil && width > 0 {
		_ = editor.SetSize(width, height)
	}
	t := &terminal{interactive: true, out: editor, readLine: editor.ReadLine, interrupts: make(chan struct{})}
	t.close = func() {
		_ = term.Restore(fd, before)
		_, _ = io.WriteString(out, "\n")
	}
	go keys.listen(file, t.interrupts)
	return t, nil
}

// next delivers one line, or closes at the end of the input.
func (t *terminal) next() <-chan string {
	lines := make(chan string, 1)
	go func() {
		defer close(lines)
		if line, err := t.readLine(); err == nil {
			lines <- line
		}
	}()
	return lines
}

// interruptible returns a context that Ctrl-C ends.
func (t *terminal) interruptible(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-t.interrupts:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// A keyboard is read all the time, so that Ctrl-C is seen while a command runs and the editor does not.
type keyboard struct {
	io.Writer
	typed chan byte
}

func (k keyboard) listen(in io.Reader, interrupts chan<- struct{}) {
	const ctrlC, ctrlU = 3, 21
	defer close(k.typed)
	for keys := bufio.NewReader(in); ; {
		key, err := keys.ReadByte()
		if err != nil {
			return
		} else if key != ctrlC {
			k.typed <- key
			continue
		}
		select {
		case interrupts <- struct{}{}:
		default:
			k.typed <- ctrlU // no command runs, so it clears the line
		}
	}
}

func (k keyboard) Read(p []byte) (int, error) {
	key, open := <-k.typed
	if !open {
		return 0, io.EOF
	}
	return copy(p, []byte{key}), nil
}
