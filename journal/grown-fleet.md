# The grown fleet, on real machines

The aim is 150,000 commits a second of [an application's traffic](app-baseline.md), on 400,000 active tenants in three zones that are 1 ms apart. One machine of 32 cores carries about a twentieth of that, with its generator.

## The questions

These were written down before any machine was borrowed.

1. **Do CPU for a request and p99 stay level up to a tenth of that load?** On one machine each proxy talks to three workers, so requests share packets. With 30 workers they share almost none, and loopback can't show what that costs.
2. **What do tenants see there when a zone goes silent,** and when it returns?
3. **Does forwarding through any worker hold at 1,000 workers?** [Its own entry](fleet-size.md#the-question-for-more-machines) has the recipe.
