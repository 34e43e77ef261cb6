#include "model/equations/library.h"

namespace myelin::equations {

// A run stores the equations of its cells, so a change here leaves stored runs as they are.
//
// As in NEST, a spike fixes its `refractory_time`: to the microsecond, and then up to steps. It counts from
// the start of the spike's step, and half a step more keeps rounding from taking one off.
std::string_view library_text() {
  return R"toml(
[[cell]]
name = "IF_cond_ampa_nmda_gaba"
equations = """
dv/dt = (v_rest - v)/tau_m + (i_syn + i_offset + I)/cm : unless refractory
# The method holds a conductance for a step, so exprel() makes that its mean over the step.
i_syn = (g_ampa*exprel(-dt/tau_ampa) + g_nmda*exprel(-dt/tau_nmda)*block)*(e_rev_E - v)
        + g_gaba_a*exprel(-dt/tau_gaba_a)*(e_rev_gaba_a - v)
        + g_gaba_b*exprel(-dt/tau_gaba_b)*(e_rev_gaba_b - v)
dg_ampa/dt = -g_ampa/tau_ampa
dg_nmda/dt = -g_nmda/tau_nmda
dg_gaba_a/dt = -g_gaba_a/tau_gaba_a
dg_gaba_b/dt = -g_gaba_b/tau_gaba_b
block : 1
refractory_time : 1
"""
# With the block fixed for a step, v can take a step that no conductance makes unstable.
each_step = "block = 1/(1 + mg/3.57*exp(-0.062*v))"
method = "exponential_euler"
threshold = "v >= v_thresh"
reset = """
v = v_reset
refractory_time = (ceil((floor(1000*tau_refrac + 0.5) - 0.501)/(1000*dt)) + 1.5)*dt
"""
refractory = "refractory_time"
receptors = { ampa = "g_ampa", nmda = "g_nmda", gaba_a = "g_gaba_a", gaba_b = "g_gaba_b" }
initial = { v = "v_rest" }
[cell.params]
cm = 0.5
tau_m = 20
v_rest = -70
v_thresh = -50
v_reset = -55
tau_refrac = 2
i_offset = 0
mg = 1
tau_ampa = 2
tau_nmda = 100
tau_gaba_a = 5
tau_gaba_b = 150
e_rev_E = 0
e_rev_gaba_a = -70
e_rev_gaba_b = -90

[[cell]]
name = "HH_cond_exp"
equations = """
dv/dt = (g_leak*(e_rev_leak - v) + gbar_Na*m**3*h*(e_rev_Na - v) + gbar_K*n**4*(e_rev_K - v)
         + gsyn_exc*exprel(-dt/tau_syn_E)*(e_rev_E - v)  # the conductance's mean over the step
         + gsyn_inh*exprel(-dt/tau_syn_I)*(e_rev_I - v) + i_offset + I)/cm
u = v - v_offset
dm/dt = 1.28/exprel((13 - u)/4)*(1 - m) - 1.4/exprel((u - 40)/5)*m
dh/dt = 0.128*exp((17 - u)/18)*(1 - h) - 4/(1 + exp((40 - u)/5))*h
dn/dt = 0.16/exprel((15 - u)/5)*(1 - n) - 0.5*exp((10 - u)/40)*n
dgsyn_exc/dt = -gsyn_exc/tau_syn_E
dgsyn_inh/dt = -gsyn_inh/tau_syn_I
"""
method = "exponential_euler"
max_step = 0.1
threshold = "u > 43"
refractory = "u > 43"
receptors = { excitatory = "gsyn_exc", inhibitory = "gsyn_inh" }
initial = { v = -65, h = 1 }
[cell.params]
cm = 0.2
g_leak = 0.01
gbar_Na = 20
gbar_K = 6
v_offset = -63
e_rev_leak = -65
e_rev_Na = 50
e_rev_K = -90
e_rev_E = 0
e_rev_I = -80
tau_syn_E = 0.2
tau_syn_I = 2
i_offset = 0

[[cell]]
name = "GLIF"
equations = """
dv/dt = (g*(E_L - v) + asc1 + asc2 + i1 + i2 + i3 + i4 + I_e + I)/C_m : unless refractory
dasc1/dt = -asc_decay1*asc1 : unless refractory
dasc2/dt = -asc_decay2*asc2 : unless refractory
dth_spike/dt = -th_spike_decay*th_spike : unless refractory
dth_voltage/dt = th_voltage_index*(v - E_L) - th_voltage_decay*th_voltage : unless refractory
di1/dt = (exp(1)*rise1 - i1)/tau_syn1; drise1/dt = -rise1/tau_syn1
di2/dt = (exp(1)*rise2 - i2)/tau_syn2; drise2/dt = -rise2/tau_syn2
di3/dt = (exp(1)*rise3 - i3)/tau_syn3; drise3/dt = -rise3/tau_syn3
di4/dt = (exp(1)*rise4 - i4)/tau_syn4; drise4/dt = -rise4/tau_syn4
v_before : 1
refractory_time : 1
"""
each_step = "v_before = v"
method = "exact"
threshold = "v > V_th + th_spike + th_voltage"
reset = """
v = E_L + voltage_reset_fraction*(v_before - E_L) + voltage_reset_add
th_spike = th_spike*exp(-th_spike_decay*t_ref) + th_spike_add
asc1 = asc1*asc_r1*exp(-asc_decay1*t_ref) + asc_amp1
asc2 = asc2*asc_r2*exp(-asc_decay2*t_ref) + asc_amp2
refractory_time = (ceil((floor(1000*t_ref + 0.5) - 0.501)/(1000*dt)) + 1.5)*dt
"""
refractory = "refractory_time"
receptors = { syn1 = "rise1", syn2 = "rise2", syn3 = "rise3", syn4 = "rise4" }
initial = { v = "E_L" }
[cell.params]
C_m = 58.72
g = 9.43
E_L = -78.85
V_th = -51.68
t_ref = 3.75
I_e = 0
voltage_reset_fraction = 0
voltage_reset_add = 0
th_spike_add = 0
th_spike_decay = 0.009
asc_amp1 = 0
asc_amp2 = 0
asc_decay1 = 0.003
asc_decay2 = 0.1
asc_r1 = 1
asc_r2 = 1
th_voltage_index = 0
th_voltage_decay = 0.09
tau_syn1 = 2
tau_syn2 = 2
tau_syn3 = 2
tau_syn4 = 2

[[cell]]
name = "E-GLIF"
equations = """
dv/dt = (v - E_L)/tau_m + (I_dep - I_adap + I_syn + I_e + I)/C_m : unless refractory
dI_adap/dt = k_adap*(v - E_L) - k_2*I_adap
dI_dep/dt = -k_1*I_dep
I_syn = g1*(E_rev1 - v) + g2*(E_rev2 - v) + g3*(E_rev3 - v) + g4*(E_rev4 - v)
dg1/dt = (exp(1)*rise1 - g1)/tau_syn1; drise1/dt = -rise1/tau_syn1
dg2/dt = (exp(1)*rise2 - g2)/tau_syn2; drise2/dt = -rise2/tau_syn2
dg3/dt = (exp(1)*rise3 - g3)/tau_syn3; drise3/dt = -rise3/tau_syn3
dg4/dt = (exp(1)*rise4 - g4)/tau_syn4; drise4/dt = -rise4/tau_syn4
refractory_time : 1
"""
each_step = "v = max(v, V_min)"
method = "rk4"
max_step = 0.25
threshold = "rand() < -expm1(-lambda_0*dt*exp((v - V_th)/tau_V))"
reset = """
v = V_reset; I_dep = A1; I_adap += A2
refractory_time = (ceil((floor(1000*t_ref + 0.5) - 0.501)/(1000*dt)) + 1.5)*dt
"""
refractory = "refractory_time"
receptors = { syn1 = "rise1", syn2 = "rise2", syn3 = "rise3", syn4 = "rise4" }
initial = { v = "E_L" }
[cell.params]
C_m = 281
tau_m = 30
E_L = -70.6
V_th = -50.4
V_reset = -60
V_min = -150
t_ref = 0
I_e = 0
lambda_0 = 0.001
tau_V = 0.5
k_adap = 4
k_1 = 0.006944444444444444
k_2 = 0.012422360248447204
A1 = 100
A2 = 100
E_rev1 = 0
E_rev2 = -80
E_rev3 = 0
E_rev4 = -80
tau_syn1 = 0.2
tau_syn2 = 2
tau_syn3 = 2
tau_syn4 = 2
)toml";
}

}  // namespace myelin::equations
