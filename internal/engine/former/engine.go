// Package former is the engine as it was before links and plans. It is kept only until the present one has been compared with it.
package former
