// Package templates expands the labels and annotations of alerts as Prometheus does, within limits of time and memory.
//
// text/template has no limits and cannot be interrupted, so Compile rewrites a template to pass every text, argument and
// result through a budget.
package templates

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"text/template/parse"
	"time"

	commonmodel "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
)

const (
	// MaxTextBytes limits the text of a template, and so the depth of its syntax tree.
	MaxTextBytes = 64 << 10

	variables     = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
	variableCount = 4
)

// Template is a compiled label or annotation.
type Template struct {
	name, text string
	isConstant bool
}

// Compile returns the template text of the rule alertName.
func Compile(alertName, text string) (Template, error) {
	if !strings.Contains(text, "{{") {
		return Template{text: text, isConstant: true}, nil
	}
	root, trees := parse.New("__alert_"+alertName), map[string]*parse.Tree{}
	root.Mode = parse.SkipFuncCheck
	if _, err := root.Parse(variables+text, "", "", trees); err != nil {
		return Template{}, err
	}
	root.Root.Nodes = root.Root.Nodes[variableCount:]
	rewritten := []byte(variables + chargeList(root.Root).String())
	for _, name := range slices.Sorted(maps.Keys(trees)) {
		if trees[name] != root {
			rewritten = fmt.Appendf(rewritten, "{{define %q}}{{%s}}%s{{end}}", name, chargeCallFunction, chargeList(trees[name].Root))
		}
	}
	return Template{name: root.Name, text: string(rewritten)}, nil
}

// newCharge returns a command that charges its argument, or without one the result of the preceding command.
func newCharge(arguments ...parse.Node) *parse.CommandNode {
	return &parse.CommandNode{Args: append([]parse.Node{parse.NewIdentifier(chargeFunction)}, arguments...)}
}

func newChargedPipe(argument parse.Node) *parse.PipeNode {
	return &parse.PipeNode{Cmds: []*parse.CommandNode{newCharge(argument)}}
}

// newChargedText returns an action that writes text. As a text node, a final brace would join the next delimiter.
func newChargedText(text string) parse.Node {
	return &parse.TextNode{Text: fmt.Appendf(nil, "{{%s %s}}", chargeFunction, strconv.Quote(text))}
}

// chargeList modifies and returns list, which can be nil.
func chargeList(list *parse.ListNode) *parse.ListNode {
	if list == nil {
		return nil
	}
	for index, node := range list.Nodes {
		switch typed := node.(type) {
		case *parse.TextNode:
			list.Nodes[index] = newChargedText(string(typed.Text))
		case *parse.ActionNode:
			chargePipe(typed.Pipe)
		case *parse.TemplateNode:
			chargePipe(typed.Pipe)
		case *parse.IfNode:
			chargeBranch(&typed.BranchNode)
		case *parse.WithNode:
			chargeBranch(&typed.BranchNode)
		case *parse.RangeNode:
			chargeBranch(&typed.BranchNode)
			typed.List.Nodes = slices.Insert(typed.List.Nodes, 0, newChargedText(""))
		}
	}
	return list
}

func chargeBranch(branch *parse.BranchNode) {
	chargePipe(branch.Pipe)
	chargeList(branch.List)
	chargeList(branch.ElseList)
}

// chargePipe accepts nil. It leaves the constant arguments, whose type depends on the function.
func chargePipe(pipe *parse.PipeNode) {
	if pipe == nil {
		return
	}
	var commands []*parse.CommandNode
	for _, command := range pipe.Cmds {
		for index, argument := range command.Args {
			inner := argument
			if chain, isChain := argument.(*parse.ChainNode); isChain {
				inner = chain.Node
			}
			switch typed := inner.(type) {
			case *parse.PipeNode:
				chargePipe(typed)
			case *parse.VariableNode, *parse.FieldNode, *parse.DotNode:
				if index > 0 {
					command.Args[index] = newChargedPipe(argument)
				}
			}
		}
		commands = append(commands, command, newCharge())
	}
	pipe.Cmds = commands
}

// Environment is what the templates of one evaluation share.
type Environment struct {
	ExternalLabels map[string]string
	ExternalURL    *url.URL
	Time           time.Time
	RunQuery       template.QueryFunc
}

// Expand returns the text for the alert of sample. As in Prometheus, that describes any failure of the template. The error
// is that of a limit or of ctx.
func (t Template) Expand(ctx context.Context, environment *Environment, sample promql.Sample) (string, error) {
	if t.isConstant {
		return t.text, nil
	}
	data := template.AlertTemplateData(sample.Metric.Map(), environment.ExternalLabels, environment.ExternalURL.String(), sample)
	expander := template.NewTemplateExpander(ctx, t.text, t.name, data, commonmodel.Time(environment.Time.UnixMilli()),
		environment.RunQuery, environment.ExternalURL, nil)
	limit := &budget{ctx: ctx, freeBytes: maxProcessedBytes}
	expander.Funcs(limit.listFunctions())
	text, err := expander.Expand()
	if err != nil {
		text = fmt.Sprintf("<error expanding template: %.2000s>", err)
	}
	return text, limit.err
}
