package remote

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"rowlock/internal/client/remote/pb"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/gateway/rowlockv1"
)

func TestMessagesAgreeWithThePublicAPI(t *testing.T) {
	var compare func(path string, ours, public protoreflect.MessageDescriptor)
	compare = func(path string, ours, public protoreflect.MessageDescriptor) {
		for i := range ours.Fields().Len() {
			f := ours.Fields().Get(i)
			path, p := path+"."+string(f.Name()), public.Fields().ByNumber(f.Number())
			switch {
			case path == "Commands.commands.lock_table.keys" || path == "Commands.commands.lock_table.no_wait": // never set
			case p == nil || p.Name() != f.Name() || p.IsList() != f.IsList():
				t.Errorf("the public API has no %s with the number %d", path, f.Number())
			case p.Kind() != f.Kind() && (p.Kind() != protoreflect.EnumKind || f.Kind() != protoreflect.Uint32Kind):
				t.Errorf("%s is of kind %v, and in the public API of %v", path, f.Kind(), p.Kind())
			case f.Message() != nil:
				compare(path, f.Message(), p.Message())
			}
		}
	}
	compare("Commands", new(pb.Commands).ProtoReflect().Descriptor(), new(rowlockv1.Commands).ProtoReflect().Descriptor())
	compare("Answers", new(pb.Answers).ProtoReflect().Descriptor(), new(rowlockv1.Answers).ProtoReflect().Descriptor())

	plain := strings.NewReplacer("_", "", "-", "", " ", "")
	for _, mode := range keyspace.Modes {
		if public := rowlockv1.Mode(modeTo(mode)); !strings.EqualFold(plain.Replace(public.String()), plain.Replace(mode.String())) || modeOf(uint32(public)) != mode {
			t.Errorf("%v is sent as %v", mode, public)
		}
	}
}
