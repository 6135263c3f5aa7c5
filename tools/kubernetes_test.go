// This test is here so that Kubernetes' modules stay out of the go.mod that users of the client see.
package tools

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
)

// manifests decodes as an API server does with strict validation: an unknown or repeated field is an error.
func manifests(t *testing.T) (objects []runtime.Object) {
	scheme := runtime.NewScheme()
	if err := (&runtime.SchemeBuilder{apps.AddToScheme, core.AddToScheme, policy.AddToScheme}).AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	paths, _ := filepath.Glob("../deploy/kubernetes/*.yaml")
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		for documents := yaml.NewYAMLReader(bufio.NewReader(file)); filepath.Base(path) != "kustomization.yaml"; {
			document, err := documents.Read()
			if err == io.EOF {
				break
			}
			object, _, err := decoder.Decode(document, nil, nil)
			if err != nil {
				t.Fatalf("%s: %v", path, err)
			}
			objects = append(objects, object)
		}
	}
	return objects
}

func TestEachSetOfPodsHasItsServiceAndOneDisruptionBudget(t *testing.T) {
	objects, sets := manifests(t), 0
	for _, object := range objects {
		set, ok := object.(*apps.StatefulSet)
		if !ok {
			continue
		}
		selects := func(s *meta.LabelSelector) bool {
			selector, err := meta.LabelSelectorAsSelector(s)
			return err == nil && selector.Matches(labels.Set(set.Spec.Template.Labels))
		}
		var services, budgets int
		for _, other := range objects {
			switch o := other.(type) {
			case *core.Service:
				if o.Name == set.Spec.ServiceName && o.Spec.ClusterIP == core.ClusterIPNone && o.Spec.PublishNotReadyAddresses && selects(&meta.LabelSelector{MatchLabels: o.Spec.Selector}) {
					services++
				}
			case *policy.PodDisruptionBudget:
				if selects(o.Spec.Selector) { // a pod with two cannot be evicted at all
					budgets++
				}
			}
		}
		sets++
		if !selects(set.Spec.Selector) || services != 1 || budgets != 1 {
			t.Errorf("%s selects its own pods: %v; they have %d services and %d budgets", set.Name, selects(set.Spec.Selector), services, budgets)
		}
	}
	if sets != 2 {
		t.Errorf("there are %d sets", sets)
	}
}

// Under Parallel, a rolling update deletes a pod whether or not the others are ready. Only an eviction asks the disruption budget.
func TestNoUpdateDeletesACoordinatorAndNoUnreadyPodBlocksADrain(t *testing.T) {
	for _, object := range manifests(t) {
		switch o := object.(type) {
		case *apps.StatefulSet:
			if o.Name == "rowlock-coordinator" && o.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
				t.Errorf("%s has the update strategy %q", o.Name, o.Spec.UpdateStrategy.Type)
			}
		case *policy.PodDisruptionBudget:
			if p := o.Spec.UnhealthyPodEvictionPolicy; p == nil || *p != policy.AlwaysAllow {
				t.Errorf("the budget %s keeps pods that are not ready", o.Name)
			}
		}
	}
}
