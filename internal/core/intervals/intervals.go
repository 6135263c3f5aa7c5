// Package intervals keeps items that span keys in a balanced tree, which is a treap. Each user searches the tree in its own way.
package intervals

import "rowlock/internal/core/keyspace"

// An Item is what a tree holds. None of its answers may change while it is in one.
type Item[T any, Owner comparable] interface {
	comparable
	Span() *keyspace.Range
	// Before is a total order, and goes first by the lower ends of the spans.
	Before(T) bool
	// Priority balances the tree, so no client may be able to choose it. A node's is at least that of its children.
	Priority() uint64
	Owner() Owner
}

// A Node is the root of a tree. The nil tree is empty.
type Node[T Item[T, Owner], Owner comparable] struct {
	Sole        Owner // unless zero, it has all of the subtree. Its own searches then need not pass its thousands of items
	Item        T
	Left, Right *Node[T, Owner]
	Reach       *keyspace.Key // the highest end of a span in the subtree
}

// Insert returns the tree with item in it, in the node add.
func (n *Node[T, O]) Insert(add *Node[T, O], item T) *Node[T, O] {
	*add = Node[T, O]{Item: item, Reach: &item.Span().Hi, Sole: item.Owner()}
	link := &n
	for at, priority := n, item.Priority(); at != nil && at.Item.Priority() >= priority; at = *link {
		at.include(add)
		if link = &at.Right; item.Before(at.Item) {
			link = &at.Left
		}
	}
	add.Left, add.Right = (*link).split(item)
	*link = add.refresh()
	return n
}

// Remove returns the tree without item, which must be in it.
func (n *Node[T, O]) Remove(item T) *Node[T, O] {
	switch {
	case n.Item == item:
		return n.Left.join(n.Right)
	case item.Before(n.Item):
		n.Left = n.Left.Remove(item)
	default:
		n.Right = n.Right.Remove(item)
	}
	return n.refresh()
}

// Bounds returns the range around a tree that is not empty.
func (n *Node[T, O]) Bounds() keyspace.Range {
	reach := *n.Reach
	for n.Left != nil {
		n = n.Left
	}
	return keyspace.Range{Lo: n.Item.Span().Lo, Hi: reach}
}

func (n *Node[T, O]) split(at T) (before, after *Node[T, O]) {
	switch {
	case n == nil:
		return nil, nil
	case n.Item.Before(at):
		n.Right, after = n.Right.split(at)
		return n.refresh(), after
	}
	before, n.Left = n.Left.split(at)
	return before, n.refresh()
}

func (n *Node[T, O]) join(after *Node[T, O]) *Node[T, O] {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.Item.Priority() > after.Item.Priority():
		n.Right = n.Right.join(after)
		return n.refresh()
	}
	after.Left = n.join(after.Left)
	return after.refresh()
}

// refresh works out again what n knows about its subtree.
func (n *Node[T, O]) refresh() *Node[T, O] {
	n.Reach, n.Sole = &n.Item.Span().Hi, n.Item.Owner()
	n.include(n.Left)
	n.include(n.Right)
	return n
}

func (n *Node[T, O]) include(below *Node[T, O]) {
	if below == nil {
		return
	}
	if below.Sole != n.Sole {
		n.Sole = *new(O)
	}
	if n.Reach.Less(*below.Reach) {
		n.Reach = below.Reach
	}
}
